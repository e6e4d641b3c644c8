package harrow.bridge;

import java.nio.file.Path;

/**
 * The directory in which sessions outlast the bridge.
 *
 * @param chosen whether the operator named it. If not, no payload is written there, and the bridge
 *     serves even if the directory cannot be had.
 */
public record StatePlace(Path directory, boolean chosen) {}
