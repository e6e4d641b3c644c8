package harrow.security.attack;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Identity;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.api.Priority;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.StreamFrame.Submit;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Rank;
import harrow.protocol.station.Contact;
import harrow.protocol.wire.Writer;
import harrow.security.mesh.Fields;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** O7: one member against another's name. */
class ImpersonationTest {
  private static final int SIGNED_TEXT_WITH_CREDENTIAL = 1 | 32 | 64;

  private final Mesh mesh = new Mesh(7);
  private final List<Host> members = new ArrayList<>(mesh.group("ana", "bo", "cy"));
  private final Host root = members.get(0);
  private final Host victim = members.get(1);
  private final Host liar = members.get(2);
  private final Implant hand = new Implant(liar);
  private final List<Frame> overheard = new ArrayList<>();

  @Test
  void withoutSignaturesAMemberCanSendUnderAnothersName() {
    submitAsVictim(1, "\1forged".getBytes(UTF_8));
    assertThat(root.heard()).containsExactly(victim + ": forged");
  }

  @Test
  void withThemAnUnsignedMessageIsSkipped() {
    admitOneThatAsksForSignatures();
    submitAsVictim(1, "\1forged".getBytes(UTF_8));
    assertSkippedByAll(List.of());
  }

  @Test
  void soIsOneWithTheLiarsOwnCredentialAndSignature() {
    admitOneThatAsksForSignatures();
    View view = hand.view(GROUP);
    int place = view.roster().indexOf(victim.name());
    submitAsVictim(1, firstMessage(view, place, liar.identity(), "forged".getBytes(UTF_8)));

    assertSkippedByAll(List.of());
  }

  @Test
  void butTheSameForgeryPassesWithTheVictimsOwnKey() {
    admitOneThatAsksForSignatures();
    View view = hand.view(GROUP);
    int place = view.roster().indexOf(victim.name());
    submitAsVictim(1, firstMessage(view, place, victim.identity(), "forged".getBytes(UTF_8)));

    assertThat(root.heard()).containsExactly(victim + ": forged");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsTheVictimsOwnMessageSealedAgain(boolean altered) {
    admitOneThatAsksForSignatures();
    hand.record(overheard, _ -> true);
    victim.send(GROUP, "first");
    victim.send(GROUP, "pay 1");
    mesh.runFor(SECOND);
    byte[] plain = lastOverheard();
    plain[plain.length - 1] += (byte) (altered ? 8 : 0);
    submitAsVictim(3, plain);
    assertSkippedByAll(List.of(victim + ": first", victim + ": pay 1"));
  }

  /** There it is the first too, so only the lane differs from what was signed. */
  @Test
  void orSealedAgainInAnotherOfItsLanes() {
    admitOneThatAsksForSignatures();
    hand.record(overheard, _ -> true);
    victim.send(GROUP, "pay 1");
    mesh.runFor(SECOND);
    submitAsVictim(Priority.URGENT, 1, lastOverheard());
    assertSkippedByAll(List.of(victim + ": pay 1"));
  }

  /** O15: only the last piece bears a signature. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRelayCannotAlterTheBeginningOfALongMessage(boolean altered) {
    admitOneThatAsksForSignatures();
    View view = hand.view(GROUP);
    UnaryOperator<Entry> sealAgain =
        entry -> {
          if (entry.isMarker()) {
            return entry;
          }
          byte[] plain = Implant.open(view, entry).orElseThrow();
          plain[1] += (byte) (altered && entry.counter() == 1 ? 1 : 0);
          return Implant.seal(view, entry.sender(), entry.counter(), plain);
        };
    UnaryOperator<Ordered> alter =
        run -> Fields.with(run, "entries", run.entries().stream().map(sealAgain).toList());
    hand.tamper((_, frame) ->
        List.of(
            switch (frame) {
              case Ordered run -> alter.apply(run);
              case StreamFrame.Shared shared ->
                  Fields.with(shared, "run", alter.apply(shared.run()));
              default -> frame;
            }));
    victim.send(GROUP, "x".repeat(10_000));
    mesh.runFor(SECOND);

    assertThat(root.heard()).hasSize(1);
    assertThat(liar.heard()).isEqualTo(altered ? List.of() : root.heard());
  }

  @Test
  void aParentCannotStrikeOutAWishForSignatures() {
    Host wary = mesh.start(mesh.enrol(nameRankedAfter(root, "wary"), GROUP), "", GROUP).join(GROUP);
    Implant.Tamperer strikeOut =
        (from, frame) -> {
          if (from.equals(wary.name()) && frame instanceof Answer answer) {
            Member asked = answer.parties().getFirst().members().added().getFirst();
            Member meek =
                new Member(GROUP, asked.contact(), asked.origin(), 0, asked.credentialId(), false);
            return List.of(KeyAgreementTest.listing(answer, meek));
          }
          return List.of(frame);
        };
    members.forEach(member -> new Implant(member).tamper(strikeOut));
    mesh.runFor(5 * SECOND);
    assertThat(root.all(Event.View.class)).anyMatch(view -> view.members().size() == 4);
    assertThat(wary.all(Event.View.class)).noneMatch(view -> view.members().size() > 1);
  }

  /** As from that place in the view, with this signer's credential and signature. */
  static byte[] firstMessage(View view, int place, Identity signer, byte[] text) {
    byte[] statement =
        new Writer(64)
            .raw(Implant.key(view).commitment())
            .number(Entry.lane(place, Priority.NORMAL))
            .number(1)
            .flag(true)
            .raw(text)
            .toBytes();
    return new Writer(256)
        .number(SIGNED_TEXT_WITH_CREDENTIAL)
        .blob(signer.credential().encode())
        .blob(signer.sign("harrow message", statement))
        .raw(text)
        .toBytes();
  }

  private void admitOneThatAsksForSignatures() {
    members.add(
        mesh.start(mesh.enrol(nameRankedAfter(root, "wary"), GROUP), "", GROUP).join(GROUP));
    mesh.awaitView(10 * SECOND, members);
  }

  static String nameRankedAfter(Host host, String stem) {
    return IntStream.range(0, 100)
        .mapToObj(i -> stem + "-" + i)
        .filter(name -> Rank.of(GROUP, new Contact(name, "", host.address())) > host.rank())
        .findFirst()
        .orElseThrow();
  }

  private byte[] lastOverheard() {
    Entry last =
        overheard.stream()
            .flatMap(frame -> frame instanceof Ordered ordered ? ordered.entries().stream() : null)
            .toList()
            .getLast();
    return Implant.open(hand.view(GROUP), last).orElseThrow();
  }

  private void submitAsVictim(long counter, byte[] plain) {
    submitAsVictim(Priority.NORMAL, counter, plain);
  }

  private void submitAsVictim(Priority priority, long counter, byte[] plain) {
    View view = hand.view(GROUP);
    Entry entry =
        Implant.seal(view, view.roster().indexOf(victim.name()), priority, counter, plain);
    hand.say(root, new Submit(view.id(), List.of(entry)));
    mesh.runFor(SECOND);
  }

  private void assertSkippedByAll(List<String> genuine) {
    for (Host member : members) {
      assertThat(member.heard()).isEqualTo(genuine);
      assertThat(member.count(Counter.FRAMES_REJECTED)).as("it reached " + member).isPositive();
    }
  }
}
