package harrow.security.fuzz;

import harrow.protocol.frame.Codec;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import java.util.Arrays;

/** Any bytes are a frame or are rejected, and a frame can be passed on unchanged. */
public final class FrameFuzzer {
  private FrameFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    byte[] passedOn;
    try {
      passedOn = Codec.encode(Codec.decode(new Reader(input)));
    } catch (MalformedException _) {
      return;
    }
    if (!Arrays.equals(passedOn, Codec.encode(Codec.decode(new Reader(passedOn))))) {
      throw new AssertionError("a frame changes at each hop");
    }
  }
}
