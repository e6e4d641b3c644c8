package harrow.protocol.frame;

import harrow.protocol.wire.Reader;
import java.util.function.Function;

/**
 * One kind of frame.
 *
 * @param number its place in the range of its family. A number that was released is never reused.
 * @param reader takes what follows the type, which begins with the group's name if the kind has one
 */
public record Kind(int number, Class<? extends Frame> type, Function<Reader, Frame> reader) {}
