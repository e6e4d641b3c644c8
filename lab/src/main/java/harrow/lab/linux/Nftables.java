package harrow.lab.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;

/**
 * Runs {@code nft} commands through libnftables. Starting the program instead would blur the moment
 * of a cut, and could not keep a table that the kernel removes when this process dies.
 */
@SuppressWarnings("restricted")
public final class Nftables implements AutoCloseable {
  private static final FunctionDescriptor TEXT = FunctionDescriptor.of(ADDRESS, ADDRESS);

  private final SymbolLookup library = load();
  private final MethodHandle run =
      link("nft_run_cmd_from_buffer", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
  private final MethodHandle output = link("nft_ctx_get_output_buffer", TEXT);
  private final MethodHandle errors = link("nft_ctx_get_error_buffer", TEXT);
  private final MemorySegment context;

  public Nftables() {
    context =
        (MemorySegment) call(link("nft_ctx_new", FunctionDescriptor.of(ADDRESS, JAVA_INT)), 0);
    call(link("nft_ctx_buffer_output", FunctionDescriptor.of(JAVA_INT, ADDRESS)), context);
    call(link("nft_ctx_buffer_error", FunctionDescriptor.of(JAVA_INT, ADDRESS)), context);
  }

  /** Runs the commands as one transaction, in force on return, and gives what they print. */
  public synchronized String run(String commands) {
    try (Arena arena = Arena.ofConfined()) {
      if ((int) call(run, context, arena.allocateFrom(commands)) != 0) {
        throw new MachineException(
            "nftables refused a rule: " + text(errors).lines().findFirst().orElse("no reason"));
      }
      return text(output);
    }
  }

  @Override
  public synchronized void close() {
    call(link("nft_ctx_free", FunctionDescriptor.ofVoid(ADDRESS)), context);
  }

  private String text(MethodHandle buffer) {
    return ((MemorySegment) call(buffer, context)).reinterpret(Integer.MAX_VALUE).getString(0);
  }

  private MethodHandle link(String name, FunctionDescriptor type) {
    return Linker.nativeLinker().downcallHandle(library.findOrThrow(name), type);
  }

  private static Object call(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new LinkageError("libnftables", e);
    }
  }

  private static SymbolLookup load() {
    try {
      return SymbolLookup.libraryLookup("libnftables.so.1", Arena.global());
    } catch (IllegalArgumentException e) {
      throw new MachineException(
          "libnftables is missing: install nftables, or name its directory in LD_LIBRARY_PATH");
    }
  }
}
