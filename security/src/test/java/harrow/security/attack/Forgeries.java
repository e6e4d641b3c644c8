package harrow.security.attack;

import static harrow.security.mesh.Mesh.GROUP;

import harrow.crypto.Secret;
import harrow.protocol.api.Bottleneck;
import harrow.protocol.frame.DeviceFrame;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.LeaveFrame.Gather;
import harrow.protocol.frame.LeaveFrame.Gone;
import harrow.protocol.frame.LeaveFrame.Released;
import harrow.protocol.frame.LeaveFrame.Subtotal;
import harrow.protocol.frame.LeaveFrame.Total;
import harrow.protocol.frame.LoadFrame;
import harrow.protocol.frame.NodeFrame.AskDigest;
import harrow.protocol.frame.NodeFrame.Beacon;
import harrow.protocol.frame.NodeFrame.Claim;
import harrow.protocol.frame.NodeFrame.Compare;
import harrow.protocol.frame.NodeFrame.InReach;
import harrow.protocol.frame.NodeFrame.Introduction;
import harrow.protocol.frame.NodeFrame.Nearness;
import harrow.protocol.frame.NodeFrame.OutageNews;
import harrow.protocol.frame.NodeFrame.Preamble;
import harrow.protocol.frame.NodeFrame.Referral;
import harrow.protocol.frame.NodeFrame.Revoked;
import harrow.protocol.frame.NodeFrame.Sentry;
import harrow.protocol.frame.NodeFrame.SharedKey;
import harrow.protocol.frame.NodeFrame.SiteName;
import harrow.protocol.frame.NodeFrame.UplinkNews;
import harrow.protocol.frame.NodeFrame.WatchSites;
import harrow.protocol.frame.ReceiptFrame;
import harrow.protocol.frame.ReceiptFrame.Ack;
import harrow.protocol.frame.RegisterFrame;
import harrow.protocol.frame.RollCallFrame;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.RollCallFrame.Decline;
import harrow.protocol.frame.RollCallFrame.Fetch;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.RollCallFrame.Tail;
import harrow.protocol.frame.RollCallFrame.Vouch;
import harrow.protocol.frame.Signers;
import harrow.protocol.frame.StopSums;
import harrow.protocol.frame.StoreFrame;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.StreamFrame.Resubmit;
import harrow.protocol.frame.StreamFrame.Shared;
import harrow.protocol.frame.StreamFrame.Submit;
import harrow.protocol.frame.StreamFrame.Unreachable;
import harrow.protocol.frame.TagSum;
import harrow.protocol.frame.TreeFrame.Absent;
import harrow.protocol.frame.TreeFrame.Alarm;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Check;
import harrow.protocol.frame.TreeFrame.Detach;
import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Latecomer;
import harrow.protocol.frame.TreeFrame.Lead;
import harrow.protocol.frame.TreeFrame.Need;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.frame.TreeFrame.Seek;
import harrow.protocol.frame.TreeFrame.Sighted;
import harrow.protocol.frame.TreeFrame.Twin;
import harrow.protocol.frame.Voucher;
import harrow.protocol.keytree.Step;
import harrow.protocol.roster.Fan;
import harrow.protocol.roster.Member;
import harrow.protocol.station.Contact;
import harrow.protocol.station.CredentialName;
import harrow.security.mesh.Fields;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The frames that an intruder might make up, with every id right. */
final class Forgeries {
  private static final byte[] LOW_ORDER = new byte[Step.KEY_BYTES];

  private Forgeries() {}

  static List<Frame> inRollCall(Siege siege, long attempt) {
    long view = siege.view.id();
    Member itself = Usurper.entryOf(siege.intruder);
    List<Frame> frames = new ArrayList<>();
    // Real steps and copaths, of other members, attempts and groups.
    for (Frame frame : siege.frames) {
      if (frame instanceof Install install) {
        frames.add(Fields.with(Fields.with(install, "attempt", attempt), "group", GROUP));
      }
    }
    frames.addAll(
        List.of(
            Stowaway.answer(attempt, Secret.random(siege.mesh.entropy).blind(), itself),
            Stowaway.answer(attempt, LOW_ORDER, itself),
            new Call(GROUP, attempt + 1, Cause.MERGE, 1, List.of()),
            new Decline(GROUP, attempt),
            new Fetch(GROUP, attempt, view, 0),
            new Tail(GROUP, attempt, view, 1, List.of(siege.underPresentKey))));
    return frames;
  }

  static List<Frame> everyKind(Siege siege, long attempt) {
    long view = siege.view.id();
    BitSet all = siege.view.roster().everyone();
    Contact itself = siege.intruder.contact();
    Place best = new Place(List.of(0L), true);
    List<Entry> forged = List.of(siege.underPresentKey);
    Ordered run = new Ordered(view, 1, 1, forged);
    List<Frame> frames = inRollCall(siege, attempt);
    frames.addAll(
        List.of(
            new Revoked(Revoked.Why.NEWS, List.of(new byte[80])),
            new Preamble(itself.address(), new byte[16]),
            new Compare(1, 0, new byte[36]),
            // Without this, all the forgeries that follow would only be held back.
            new Revoked(Revoked.Why.ALL_YOU_LACK, List.of()),
            new Beacon(0, 1, false),
            new Claim(GROUP, itself, true),
            new Referral(GROUP, siege.root().name(), List.of(itself)),
            new Introduction(List.of(itself, siege.root().contact())),
            new AskDigest(),
            new SharedKey(new byte[64]),
            new Sentry(itself),
            new WatchSites(List.of(itself)),
            new InReach(itself.name(), List.of(siege.root().name())),
            new Nearness(Nearness.Vote.GUESSED_WRONG),
            new SiteName(1, true, "!"),
            new UplinkNews(1, 0, 0),
            new OutageNews(1_000_000, 0),
            new Gone(GROUP, siege.view.roster().get(1).incarnation(), view),
            new Released(GROUP, view, true, List.of()),
            new Gather(GROUP, view, 1, true),
            new Subtotal(GROUP, view, 1, new StopSums(all, List.of(1, 2)), List.of()),
            new Total(GROUP, view, 1, new StopSums(all, List.of(1, 2)), List.of()),
            new Absent(GROUP),
            new StoreFrame(GROUP, new byte[] {2, 1, 0, 1}),
            new Detach(GROUP),
            new Check(GROUP),
            new Sighted(GROUP, itself, 0),
            new Seek(GROUP, view, all),
            new Latecomer(GROUP, "ana", view),
            new Hello(GROUP, best, true),
            new Lead(GROUP, best, view, true, 0, 0, 0),
            new Call(GROUP, attempt + 2, Cause.LOSS, 1, List.of()),
            new Attach(GROUP),
            new Report(GROUP, view, 0, all, all, new BitSet(), 1, Need.FROZEN),
            new Twin(GROUP, "ana", 1, 2, 0),
            new LoadFrame.TakeRoot(GROUP),
            new LoadFrame.Central(GROUP, 0),
            new LoadFrame.Busy(GROUP, view, 1, 100),
            new LoadFrame.Placing(
                GROUP, view, Fan.NARROW, true, List.of(new LoadFrame.Placing.Share(99, 100))),
            new LoadFrame.Behind(GROUP, view, 1),
            new LoadFrame.HeldBack(GROUP, view, Bottleneck.Cause.LINK, 0, 99),
            new LoadFrame.Full(GROUP),
            new DeviceFrame.Ask(List.of(new CredentialName("nobody", 0, 0))),
            new DeviceFrame.Give(List.of(new byte[150])),
            new DeviceFrame.Resign(GROUP, new byte[100]),
            new DeviceFrame.Challenge(GROUP, 1),
            new DeviceFrame.StillGone(GROUP, 1),
            new DeviceFrame.Since(GROUP, true, 1),
            new DeviceFrame.Widened(new byte[150]),
            new DeviceFrame.Noted(GROUP, new byte[100], 0),
            new Vouch(GROUP, attempt, List.of(new Voucher(1, new byte[150], new byte[64]))),
            new RegisterFrame.Digest(GROUP, true, 9, new byte[16]),
            new RegisterFrame.Summary(GROUP, new byte[36]),
            new RegisterFrame.Listing(GROUP, true, List.of()),
            new RegisterFrame.Inquiry(GROUP, 1, 1),
            new RegisterFrame.Sightings(GROUP, 99, List.of()),
            new RegisterFrame.Headcount(GROUP, "nobody", new byte[] {99, 0, 0}),
            new RegisterFrame.Attest(GROUP, 1, true),
            new RegisterFrame.Attestation(GROUP, 1, "ann", new byte[64]),
            new RegisterFrame.Want(GROUP, false, List.of(1L)),
            new RegisterFrame.Updates(GROUP, false, List.of()),
            new Alarm(GROUP, view, all),
            new RollCallFrame.Doubt(GROUP, attempt, true),
            new RollCallFrame.CallOff(GROUP, attempt),
            new Submit(view, forged),
            new Resubmit(view, all),
            run,
            new Shared(run, all),
            new Unreachable(view, all),
            new ReceiptFrame.Totals(view, 1, false, Signers.of(all), List.of(new TagSum(0, 1, 0))),
            new ReceiptFrame.Trace(view, 1),
            new ReceiptFrame.Slack(view, ReceiptFrame.Room.PROCESSORS),
            new ReceiptFrame.SiteSums(view, 1, List.of(new TagSum(0, 1, 0))),
            new ReceiptFrame.EarlyTotals(view, List.of(new TagSum(0, 1, 0))),
            new ReceiptFrame.Parts(view, 1, List.of(new ReceiptFrame.Part(1, Signers.of(all), 0))),
            new Ack(view, 1, Signers.of(all), 0, 0, new long[1])));
    return frames;
  }
}
