package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.api.Status;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.NodeFrame.OutageNews;
import harrow.protocol.frame.NodeFrame.SiteName;
import harrow.protocol.frame.NodeFrame.UplinkNews;
import harrow.protocol.frame.TreeFrame.Seek;
import harrow.protocol.ordering.View;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Any granted device of a site may say what the site is called (D5) and what its uplink carries
 * (D6), and a parent may say that a member is missing (T7). No such lie costs a link or a view.
 */
class FalseNewsTest {
  private static final long LARGEST = (1L << 56) - 1;

  /** Later than any election that the honest nodes have held. */
  private static final long TERM = 1000;

  private final Mesh mesh = new Mesh(7, MS);
  private final Host victim = mesh.start(mesh.enrol("ana", GROUP), "here").join(GROUP);
  private final Host unlabelled = mesh.start(mesh.enrol("cy", GROUP), "").join(GROUP);
  private final Host far = mesh.start(mesh.enrol("bo", GROUP), "there").join(GROUP);
  private final Host neighbour = mesh.start(mesh.enrol("mallory", GROUP), "here");
  private final Host stranger = mesh.start(mesh.enrol("trudy", GROUP), "elsewhere");
  private final List<Host> members = List.of(victim, unlabelled, far);
  private final Implant inside = new Implant(victim);
  private int sentFar;

  FalseNewsTest() {
    mesh.awaitView(10 * SECOND, members);
    mesh.runFor(10 * SECOND);
    members.forEach(Host::forgetEvents);
    mesh.eavesdrop(sent -> {
      if (sent.from().equals(victim.address()) && sent.to().equals(far.address())) {
        sentFar++;
      }
    });
  }

  @Test
  void onlyANodesOwnSiteIsHeardOnItsUplink() {
    UplinkNews jam = new UplinkNews(1000, 0, 0);

    assertThat(siteAfter(stranger, victim, jam).congested()).isFalse();
    assertThat(siteAfter(far, victim, jam).congested()).isFalse();
    assertThat(siteAfter(neighbour, victim, jam).congested()).isTrue();
    assertUndisturbed();
  }

  @Test
  void onlyItsOwnSiteMakesANodeMorePatientAndNotForEver() {
    OutageNews freeze = new OutageNews(1400 * MS, 0);

    new Implant(stranger).say(victim, freeze);
    mesh.runFor(SECOND);
    assertThat(inside.nearPatienceUs(mesh.nowUs())).isEqualTo(500 * MS);

    new Implant(neighbour).say(victim, freeze);
    mesh.runFor(SECOND);
    assertThat(inside.nearPatienceUs(mesh.nowUs())).isBetween(1400 * MS, 1500 * MS);
    assertThat(new Implant(unlabelled).nearPatienceUs(mesh.nowUs())).isGreaterThan(1400 * MS);

    mesh.runFor(30 * SECOND);
    assertThat(inside.nearPatienceUs(mesh.nowUs())).isEqualTo(500 * MS);
    assertUndisturbed();
  }

  @Test
  void aLabelStandsWhateverIsSaid() {
    SiteName least = new SiteName(TERM, true, "!");

    assertThat(nameAfter(stranger, victim, least)).isEqualTo("here");
    assertThat(nameAfter(neighbour, victim, least)).isEqualTo("here");
    assertThat(nameAfter(neighbour, unlabelled, least)).isEqualTo("!");
    assertUndisturbed();
  }

  @Test
  void aFarNodeNamesNoSite() {
    Mesh wide = new Mesh(7, 20 * MS);
    List<Host> pair = wide.group("ana", "bo");
    String before = pair.getFirst().status().site().name();

    new Implant(pair.getLast()).say(pair.getFirst(), new SiteName(TERM, true, "!"));
    wide.runFor(SECOND);

    assertThat(pair.getFirst().status().site().name()).isEqualTo(before);
  }

  /** The victim has news of its own next, which must still be a frame that its peers can read. */
  @ParameterizedTest
  @ValueSource(longs = {0, LARGEST})
  void newsAtTheEndsOfTheScaleCostsNoLink(long value) {
    siteAfter(neighbour, victim, new UplinkNews(LARGEST, value, value));
    inside.thinUplink(mesh.nowUs(), 1 << 20);
    mesh.runFor(2 * SECOND);

    assertThat(members).allMatch(member -> member.count(Counter.FRAMES_REJECTED) == 0);
    assertUndisturbed();
  }

  @Test
  void aFloodOfNewsCostsNothingFarAway() {
    assertFloodIsCheap(neighbour, i -> new UplinkNews(1000 + i, 1000L << i % 2 * 10, 0));
  }

  @Test
  void norOneOfOutages() {
    assertFloodIsCheap(neighbour, i -> new OutageNews(i % 2 == 0 ? SECOND + i : LARGEST, 0));
  }

  @Test
  void norOneOfNames() {
    assertFloodIsCheap(neighbour, i -> new SiteName(TERM, true, "!" + (9999 - i)));
  }

  @Test
  void norOneOfElections() {
    assertFloodIsCheap(neighbour, i -> new SiteName(TERM + i, true, "!"));
  }

  @Test
  void norOneOfSearchesFromOutsideTheGroup() {
    View view = inside.view(GROUP);

    Host ungranted = mesh.start(mesh.enrol("oscar", "medics"), "here");
    mesh.runFor(SECOND);

    assertFloodIsCheap(ungranted, _ -> new Seek(GROUP, view.id(), view.roster().everyone()));
  }

  /** It comes faster than the links to the other neighbours can pass it on (V15). */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTorrentOverflowsNoLink(boolean names) {
    Implant relay = new Implant(unlabelled);
    nameAfter(neighbour, unlabelled, new SiteName(TERM, true, "h"));

    for (int i = 0; i < 500_000; i++) {
      relay.hear(
          neighbour,
          names
              ? new SiteName(TERM, true, "!" + (9_999_999 - i))
              : new UplinkNews(1000 + i, 1 << 20, 0));
    }
    mesh.runFor(5 * SECOND);

    assertUndisturbed();
  }

  @Test
  void aParentsFloodOfSearchesCostsAFewProbesAndNoLink() {
    Mesh wide = new Mesh(7, 20 * MS);
    List<Host> star = wide.group("ana", "bo", "cy");
    Implant child = new Implant(star.get(1));
    View view = child.view(GROUP);
    wide.runFor(10 * SECOND);
    star.forEach(Host::forgetEvents);
    wide.eavesdrop(sent -> {
      if (sent.from().equals(star.get(1).address()) && sent.to().equals(star.get(2).address())) {
        sentFar++;
      }
    });

    for (int i = 0; i < 600; i++) {
      child.hear(star.getFirst(), new Seek(GROUP, view.id(), view.roster().everyone()));
      wide.runFor(10 * MS);
    }

    assertThat(sentFar).isBetween(1, 12);
    assertThat(star).allMatch(host -> host.count(Counter.LINKS_DOWN) == 0);
    assertThat(star).flatMap(host -> host.all(Event.class)).isEmpty();
  }

  /** A name is believed only on a link that has just answered, so the liar insists. */
  private String nameAfter(Host liar, Host hearer, SiteName lie) {
    for (int i = 0; i < 20; i++) {
      new Implant(liar).say(hearer, lie);
      mesh.runFor(5 * MS);
    }
    return siteAfter(liar, hearer, lie).name();
  }

  private Status.Site siteAfter(Host liar, Host hearer, Frame lie) {
    new Implant(liar).say(hearer, lie);
    mesh.runFor(500 * MS);
    return hearer.status().site();
  }

  private void assertFloodIsCheap(Host liar, IntFunction<Frame> lies) {
    mesh.runFor(6 * SECOND);
    int whenCalm = sentFar;
    sentFar = 0;

    for (int i = 0; i < 600; i++) {
      inside.hear(liar, lies.apply(i));
      mesh.runFor(10 * MS);
    }

    int inTheFlood = sentFar;
    assertUndisturbed();
    assertThat(inTheFlood).as("more than the open bug explains").isLessThanOrEqualTo(3 * whenCalm);
    assertThat(inTheFlood).as("sent far").isLessThanOrEqualTo(2 * whenCalm);
  }

  private void assertUndisturbed() {
    for (Host member : members) {
      assertThat(member.all(Event.class)).as("events at " + member).isEmpty();
      assertThat(member.count(Counter.LINKS_DOWN)).isZero();
    }
    victim.send(GROUP, "after");
    mesh.runFor(SECOND);
    assertThat(victim.results()).singleElement().isInstanceOf(Result.Stable.class);
  }
}
