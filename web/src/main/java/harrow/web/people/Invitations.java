package harrow.web.people;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import harrow.crypto.DirectorySync;
import harrow.crypto.Names;
import harrow.crypto.TextFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The people who have been given a token. Each has a file, named by the token's hash, so the disk
 * holds no token, and a running server sees a change without being told.
 */
public final class Invitations {
  private static final int VERSION = 1;
  private static final int TOKEN_BYTES = 18;
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .build();

  record Saved(int version, String name, List<String> groups) {}

  private final Path directory;

  public Invitations(Path state) {
    directory = state.resolve("people");
  }

  /** Returns a new token for this name. An earlier one stops working. */
  public String invite(String typedName, List<String> groups) throws IOException {
    String name = Person.checkName(typedName);
    groups.forEach(Names::checkGroup);
    byte[] random = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(random);
    String token = Base64.getUrlEncoder().encodeToString(random);
    try (var _ = lock()) {
      List<Path> earlier = filesOf(name);
      // In this order, a command that is killed leaves no link that should have ended.
      delete(earlier);
      TextFiles.writePrivate(
          file(token), JSON.writeValueAsString(new Saved(VERSION, name, groups)));
    }
    return token;
  }

  public void withdraw(String typedName) throws IOException {
    String name = Person.checkName(typedName);
    try (var _ = lock()) {
      List<Path> files = filesOf(name);
      if (files.isEmpty()) {
        throw new IOException("nobody called " + name + " is invited in " + directory);
      }
      delete(files);
    }
  }

  /** Commands take turns, or each would miss the other's token. */
  private FileChannel lock() throws IOException {
    TextFiles.createDirectories(directory);
    return TextFiles.lock(directory.resolveSibling("people.lock"));
  }

  public List<Person> everyone() throws IOException {
    return all().values().stream().sorted(Comparator.comparing(Person::name)).toList();
  }

  /** Returns the holder of a token, unless it was never given or has been withdrawn. */
  public Optional<Person> holder(String token) throws IOException {
    return read(file(token));
  }

  private List<Path> filesOf(String name) throws IOException {
    return all().entrySet().stream()
        .filter(each -> each.getValue().name().equalsIgnoreCase(name))
        .map(Map.Entry::getKey)
        .toList();
  }

  private void delete(List<Path> files) throws IOException {
    for (Path file : files) {
      Files.deleteIfExists(file);
    }
    DirectorySync.force(directory);
  }

  private Map<Path, Person> all() throws IOException {
    Map<Path, Person> people = new HashMap<>();
    if (Files.notExists(directory)) {
      return people;
    }
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.json")) {
      for (Path file : files) {
        read(file).ifPresent(person -> people.put(file, person));
      }
    }
    return people;
  }

  /** A damaged file lets nobody in, and must not stand in the way of withdrawing another. */
  private static Optional<Person> read(Path file) throws IOException {
    if (Files.notExists(file)) {
      return Optional.empty();
    }
    try {
      return Optional.ofNullable(
              JSON.readValue(new String(Files.readAllBytes(file), UTF_8), Saved.class))
          .filter(saved -> saved.version() == VERSION && saved.name().matches(Person.NAME))
          .map(saved -> new Person(saved.name(), saved.groups()));
    } catch (JacksonException damaged) {
      return Optional.empty();
    }
  }

  private Path file(String token) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(token.getBytes(UTF_8));
      return directory.resolve(HexFormat.of().formatHex(hash) + ".json");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
