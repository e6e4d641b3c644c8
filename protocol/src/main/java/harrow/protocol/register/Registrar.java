package harrow.protocol.register;

import harrow.protocol.service.Service;
import harrow.protocol.station.Station;
import harrow.protocol.wire.MalformedException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Keeps the credentials that a node has learned from one run to the next. */
public final class Registrar implements Service {
  private static final String CREDENTIALS = "credentials";

  public final CredentialExchange exchange;
  private final Station station;
  private final Map<String, List<byte[]>> tables;
  private final Consumer<Map<String, List<byte[]>>> disk;
  private long arrivalsSaved;

  public Registrar(
      Station station,
      CredentialExchange exchange,
      Map<String, List<byte[]>> saved,
      Consumer<Map<String, List<byte[]>>> disk) {
    this.station = station;
    this.exchange = exchange;
    this.disk = disk;
    tables = new LinkedHashMap<>(saved);
    restore(saved.getOrDefault(CREDENTIALS, List.of()), station.credentials::restore);
  }

  private static void restore(List<byte[]> records, Consumer<byte[]> reader) {
    for (byte[] record : records) {
      try {
        reader.accept(record);
      } catch (MalformedException _) {
        // Peers supply what a damaged record held.
      }
    }
  }

  @Override
  public void poll() {
    if (arrivalsSaved != station.credentials.arrivals()) {
      arrivalsSaved = station.credentials.arrivals();
      tables.put(CREDENTIALS, station.credentials.records());
      disk.accept(new LinkedHashMap<>(tables));
    }
  }
}
