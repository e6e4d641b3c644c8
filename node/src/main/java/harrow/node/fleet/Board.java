package harrow.node.fleet;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The reports, instructions and answers among a fleet group's values. Each key names the one device
 * that may write it, and a value that any other has signed is ignored. Keys have a {@code +}, which
 * no MQTT topic can have, so a bridge's clients cannot write them in its node's name.
 */
public final class Board {
  /**
   * A value.
   *
   * @param author as its signature has proved
   * @param text empty if the key was cleared
   * @param madeMs when it was put, on the reader's clock
   */
  public record Post(String key, String author, String stamp, String text, long madeMs) {}

  static final String REPORT = "report";
  static final String INSTRUCTION = "instruction";
  static final String ANSWER = "answer";
  static final String OBEYED = "obeyed";

  /** The loser of a conflict between two instructions of one key is kept under this prefix. */
  private static final String RIVAL = "rival+";

  /** Enough for a coordinator to move 64 devices from 40 groups to 40 others, three times over. */
  private static final int MAX_CHARS_OF_AUTHOR = 8 << 20;

  private final NavigableMap<String, Post> posts = new TreeMap<>();
  private final Map<String, Integer> charsByAuthor = new HashMap<>();

  private final SortedSet<String> overflowed = new TreeSet<>();
  private final String reader;

  /** All that the node of that name has written itself is kept. */
  public Board(String reader) {
    this.reader = reader;
  }

  /** The authors of whom something was left out for their bound. */
  public List<String> overflowed() {
    return List.copyOf(overflowed);
  }

  static String key(String... parts) {
    return String.join("+", parts);
  }

  static List<String> partsOf(String key) {
    return List.of(key.split("\\+", -1));
  }

  /** Keeps it if it is its key's latest, by that key's writer, and within its author's bound. */
  public void take(Post post) {
    Post earlier = posts.get(post.key);
    int order = earlier == null ? 1 : post.stamp.compareTo(earlier.stamp);
    if (order >= 0 && keep(post.key, post) && order > 0) {
      // The conflicts that still stand are told again after it.
      forget(RIVAL + post.key);
    }
  }

  /**
   * Takes a value that has lost a conflict. A coordinator whose disk was restored may have given
   * two instructions under one key, and their stamps do not say which is the later.
   */
  public void takeLoser(Post post) {
    Post winner = posts.get(post.key);
    take(post);
    if (winner != null
        && post.key.startsWith(key(INSTRUCTION, ""))
        && post.author.equals(winner.author)
        && !post.stamp.equals(winner.stamp)) {
      Post loser = winner.equals(posts.get(post.key)) ? post : winner;
      Stream.concat(Stream.of(loser), at(RIVAL + post.key).stream())
          .filter(it -> parse(it).isPresent())
          .max(Comparator.comparing(it -> parse(it).orElseThrow().rank()))
          .ifPresent(it -> keep(RIVAL + post.key, it));
    }
  }

  private boolean keep(String place, Post post) {
    int chars = charsByAuthor.getOrDefault(post.author, 0) + charsOf(post);
    chars -= at(place).map(Board::charsOf).orElse(0);
    if (!writerOf(post.key).equals(post.author)) {
      return false;
    } else if (chars > MAX_CHARS_OF_AUTHOR && !post.author.equals(reader)) {
      overflowed.add(post.author);
      return false;
    }
    posts.put(place, post);
    charsByAuthor.put(post.author, chars);
    return true;
  }

  /**
   * Forgets all that a revocation has voided. Only one device writes a key, so no other is left.
   */
  public void drop(String key) {
    forget(key);
    forget(RIVAL + key);
  }

  private void forget(String place) {
    if (posts.remove(place) instanceof Post gone) {
      charsByAuthor.merge(gone.author, -charsOf(gone), Integer::sum);
    }
  }

  public void clear() {
    posts.clear();
    charsByAuthor.clear();
    overflowed.clear();
  }

  Optional<Post> at(String key) {
    return Optional.ofNullable(posts.get(key));
  }

  public Optional<Post> reportOf(String device) {
    return at(Report.keyOf(device));
  }

  public Stream<Post> reports() {
    return under(key(REPORT, ""));
  }

  public Stream<Instruction.Given> instructions() {
    return given(under(key(INSTRUCTION, "")));
  }

  public Stream<Instruction.Given> instructionsFor(String device) {
    return given(under(key(INSTRUCTION, device, "")));
  }

  /** The opposite instruction that its coordinator gave without knowing of this, or the reverse. */
  public Optional<Instruction.Given> crossing(Instruction.Given given) {
    return underKey(given.instruction().key())
        .filter(it -> !it.instruction().words().equals(given.instruction().words()))
        .findFirst();
  }

  /** All that anybody has told that device here, and all that it says that it has obeyed. */
  Stream<Instruction.Given> everyWordFor(String device) {
    return Stream.concat(instructionsFor(device), obeyedBesides(device).map(Obeyed::given));
  }

  /** What its device has said of that very instruction, and not of one that it replaced. */
  public Optional<Answer> answerTo(Instruction.Given given) {
    return at(Answer.keyFor(given.instruction()))
        .flatMap(post -> Answer.parse(post.text))
        .filter(answer -> answer.stamp().equals(given.stamp()));
  }

  /** What that device says that it has obeyed, of the instructions that are not on this board. */
  public Stream<Obeyed> obeyedBesides(String device) {
    List<String> here = instructionsFor(device).map(Instruction.Given::stamp).toList();
    return under(key(OBEYED, device, ""))
        .flatMap(post -> Obeyed.parse(post.key, post.text).stream())
        .filter(it -> !here.contains(it.given().stamp()));
  }

  /** Whether the last that the device has said of that group, from any disk, is that it joined. */
  boolean showsJoinOf(String device, String group) {
    return at(key(OBEYED, device, group))
        .flatMap(post -> Obeyed.parse(post.key, post.text))
        .filter(it -> it.given().instruction().wish() instanceof Instruction.Join)
        .filter(it -> it.answer().result() == Answer.Result.DONE)
        .isPresent();
  }

  private Stream<Post> under(String prefix) {
    return posts.subMap(prefix, prefix + Character.MAX_VALUE).values().stream();
  }

  private Stream<Instruction.Given> given(Stream<Post> found) {
    return found.flatMap(
        post -> underKey(post.key).max(Comparator.comparing(Instruction.Given::rank)).stream());
  }

  private Stream<Instruction.Given> underKey(String key) {
    return Stream.concat(at(key).stream(), at(RIVAL + key).stream())
        .flatMap(post -> parse(post).stream());
  }

  private static Optional<Instruction.Given> parse(Post post) {
    return Instruction.parse(post.key, post.text).map(it -> new Instruction.Given(it, post.stamp));
  }

  private static int charsOf(Post post) {
    return post.key.length() + post.stamp.length() + post.text.length();
  }

  private static String writerOf(String key) {
    List<String> parts = partsOf(key);
    return switch (parts.getFirst()) {
      case REPORT -> parts.size() == 2 ? parts.get(1) : "";
      case ANSWER -> parts.size() == 4 ? parts.get(1) : "";
      case OBEYED -> parts.size() == 3 ? parts.get(1) : "";
      case INSTRUCTION -> parts.size() == 4 ? parts.get(3) : "";
      default -> "";
    };
  }
}
