package harrow.node.socket;

import com.fasterxml.jackson.core.JsonGenerator;
import harrow.node.clients.Notice;
import harrow.node.trouble.Trouble;
import harrow.node.version.Build;
import harrow.protocol.api.Audit;
import harrow.protocol.api.Bottleneck;
import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.api.Status;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Writes events as JSON lines. The same notice always gives the same bytes. */
public final class NoticeWriter {
  private static final int PROTOCOL = 1;
  private static final HexFormat HEX = HexFormat.of();

  private final LineWriter text;
  private final JsonGenerator json;
  private final MessageWriter messages;
  private final Self self;

  public NoticeWriter(Self self) throws IOException {
    this(new LineWriter(), self);
  }

  NoticeWriter(LineWriter text, Self self) {
    this.text = text;
    this.self = self;
    json = text.json;
    messages = new MessageWriter(text);
  }

  public byte[] lineOf(Notice notice) throws IOException {
    text.clear();
    write(notice, 0);
    return Arrays.copyOf(text.array(), text.size());
  }

  /**
   * The time left of a value or a kept message counts from {@code clockMs}, however late it is
   * read.
   */
  void write(Notice notice, long clockMs) throws IOException {
    switch (notice) {
      case Notice.Hello hello -> hello(hello);
      case Notice.Message message -> {
        messages.write(message.message(), clockMs);
        return;
      }
      case Notice.Outcome outcome -> {
        if (outcome.result() instanceof Result.Stable stable && outcome.id().isEmpty()) {
          messages.write(outcome.group(), outcome.ref(), stable);
          return;
        }
        outcome(outcome);
      }
      case Notice.View view -> view(view.view(), view.nextSeq());
      case Notice.Gap gap -> gap(gap);
      case Notice.Missing(Event.Missing missing) -> missing(missing);
      case Notice.Belongs belongs -> belongs(belongs);
      case Notice.Forgery(Event.Forgery forgery) -> forgery(forgery);
      case Notice.Rekeying rekeying -> begin("rekeying", rekeying.group());
      case Notice.Left left -> left(left);
      case Notice.Report report -> {
        status(report.status());
        StoreWriter.usage(json, report.stores());
      }
      case Notice.FromStore store -> {
        begin(StoreWriter.eventOf(store.notice()), store.group());
        StoreWriter.fields(json, store.notice(), clockMs);
      }
      case Notice.Resigned resigned -> resigned(resigned);
      case Notice.Reloaded reloaded -> reloaded(reloaded);
      case Notice.Revoked _ -> begin("revoked");
      case Notice.Rejected rejected -> error(rejected);
    }
    end();
  }

  private void resigned(Notice.Resigned resigned) throws IOException {
    begin("resigned");
    json.writeStringField("group", resigned.group());
    if (resigned.ref() != null) {
      json.writeStringField("ref", resigned.ref());
    }
    strings("noted_by", resigned.notedBy());
  }

  private void reloaded(Notice.Reloaded reloaded) throws IOException {
    begin("reloaded");
    if (reloaded.ref() != null) {
      json.writeStringField("ref", reloaded.ref());
    }
    strings("grants", reloaded.grants());
  }

  private void hello(Notice.Hello hello) throws IOException {
    begin("hello");
    json.writeStringField("node", self.name());
    json.writeNumberField("protocol", PROTOCOL);
    json.writeStringField("version", Build.VERSION);
    json.writeNumberField("clock_ms", hello.clockMs());
    json.writeNumberField("started_ms", self.startedMs());
    json.writeBooleanField("expects_others", self.expectsOthers());
    json.writeObjectFieldStart("supports");
    for (Op op : Op.values()) {
      strings(op.word, op.fields);
    }
    json.writeEndObject();
  }

  private void outcome(Notice.Outcome outcome) throws IOException {
    begin("outcome", outcome.group());
    json.writeStringField("ref", outcome.ref());
    if (!outcome.id().isEmpty()) {
      json.writeStringField("id", outcome.id());
    }
    switch (outcome.result()) {
      case Result.Stable stable -> {
        json.writeStringField("result", "stable");
        place(stable.view(), stable.seq());
      }
      case Result.Partial partial -> {
        json.writeStringField("result", "partial");
        place(partial.view(), partial.seq());
        strings("missing", partial.missing());
      }
      case Result.Unknown unknown -> {
        json.writeStringField("result", "unknown");
        if (!unknown.view().isEmpty()) {
          json.writeStringField("view", unknown.view());
        }
        json.writeBooleanField("proved", unknown.proved());
        if (!unknown.reason().isEmpty()) {
          json.writeStringField("reason", unknown.reason());
        }
      }
      case Result.Refused refused -> {
        json.writeStringField("result", "refused");
        json.writeStringField("reason", refused.reason());
      }
    }
  }

  private void view(Event.View view, long nextSeq) throws IOException {
    begin("view", view.group());
    json.writeStringField("view", view.view());
    json.writeStringField("me", view.me());
    strings("members", view.members());
    strings("moved_with", view.movedWith());
    absence(view.absence());
    json.writeStringField("key_id", view.keyId());
    json.writeNumberField("next_seq", nextSeq);
    if (view.audit() != null) {
      audit(view.audit());
    }
  }

  private void missing(Event.Missing missing) throws IOException {
    begin("missing", missing.group());
    json.writeStringField("view", missing.view());
    absence(missing.absence());
  }

  private void absence(Status.Absence absence) throws IOException {
    strings("missing", absence.missing());
    json.writeBooleanField("missing_complete", absence.complete());
    strings("unconfirmed", absence.unconfirmed());
    strings("passing", absence.passing());
  }

  private void belongs(Notice.Belongs belongs) throws IOException {
    begin("belongs", belongs.group());
    if (belongs.ref() != null) {
      json.writeStringField("ref", belongs.ref());
    }
  }

  private void forgery(Event.Forgery forgery) throws IOException {
    begin("forgery", forgery.group());
    json.writeStringField("view", forgery.view());
    if (forgery.seq() > 0) {
      json.writeNumberField("seq", forgery.seq());
    }
    json.writeStringField("from", forgery.from());
  }

  private void gap(Notice.Gap gap) throws IOException {
    begin("gap", gap.group());
    json.writeStringField("view", gap.view());
    json.writeStringField("reason", gap.reason().name().toLowerCase(Locale.ROOT));
    strings("devices", gap.devices());
  }

  private void audit(Audit audit) throws IOException {
    Audit.Place place = audit.place();
    json.writeObjectFieldStart("audit");
    hex("leaf", place.leaf());
    hex("subtree", place.subtree());
    hex("parent", place.parent());
    json.writeArrayFieldStart("children");
    for (long child : place.children()) {
      json.writeString(HEX.toHexDigits(child));
    }
    json.writeEndArray();
    hex("top", place.top());
    hex("origin", audit.origin());
    hex("specimen", audit.specimen());
    json.writeEndObject();
  }

  private void hex(String name, long value) throws IOException {
    json.writeStringField(name, HEX.toHexDigits(value));
  }

  private void left(Notice.Left left) throws IOException {
    begin("left", left.group());
    json.writeStringField("reason", left.reason());
    json.writeBooleanField("confirmed", left.confirmed());
  }

  private void error(Notice.Rejected rejected) throws IOException {
    begin("error");
    json.writeStringField("reason", rejected.reason());
    if (rejected.group() != null) {
      json.writeStringField("group", rejected.group());
    }
    if (rejected.ref() != null) {
      json.writeStringField("ref", rejected.ref());
    }
  }

  private void status(Status status) throws IOException {
    begin("status");
    json.writeStringField("node", self.name());
    json.writeStringField("site", status.site().name());
    json.writeObjectFieldStart("uplink");
    json.writeNumberField("bits_per_s", Byte.SIZE * status.site().uplinkRate());
    json.writeBooleanField("congested", status.site().congested());
    json.writeEndObject();
    json.writeStringField("listen", self.listen().toString());
    json.writeStringField("version", Build.VERSION);
    json.writeStringField("runtime", self.runtime());
    json.writeStringField("authority", self.authority());
    strings("grants", self.grants().get());
    json.writeArrayFieldStart("groups");
    for (Status.Group group : status.groups()) {
      group(group);
    }
    json.writeEndArray();
    json.writeArrayFieldStart("peers");
    for (Status.Peer peer : status.peers()) {
      peer(peer);
    }
    json.writeEndArray();
    strings("given_peers", status.givenPeers().stream().map(Object::toString).toList());
    json.writeArrayFieldStart("troubles");
    for (Trouble trouble : self.troubles().get()) {
      json.writeStartObject();
      json.writeStringField("cause", trouble.cause().name().toLowerCase(Locale.ROOT));
      json.writeStringField("peer", trouble.peer());
      json.writeStringField("text", trouble.text());
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeStringField("fleet_list", self.fleetList());
    strings("twins", status.twins());
    strings("overruled", status.overruled());
    strings("revoked", status.revoked());
    generations("revoked_up_to", status.revokedUpTo());
    generations("reissued", status.reissued());
    strings("informed", status.informed());
    json.writeObjectFieldStart("counters");
    for (var counter : status.counters().entrySet()) {
      json.writeNumberField(counter.getKey(), counter.getValue());
    }
    json.writeEndObject();
  }

  private void generations(String field, Map<String, Integer> byName) throws IOException {
    json.writeObjectFieldStart(field);
    for (var name : byName.entrySet()) {
      json.writeNumberField(name.getKey(), name.getValue());
    }
    json.writeEndObject();
  }

  private void group(Status.Group group) throws IOException {
    json.writeStartObject();
    json.writeStringField("group", group.group());
    json.writeStringField("phase", group.phase());
    json.writeStringField("view", group.view());
    json.writeStringField("key_id", group.keyId());
    strings("members", group.members());
    absence(group.absence());
    json.writeNumberField("held_sends", group.heldSends());
    json.writeStringField("held_because", group.heldBecause());
    strings("waiting_for", group.waitingFor());
    strings("unlisted", group.unlisted());
    if (group.bottleneck() instanceof Bottleneck bottleneck) {
      json.writeObjectFieldStart("bottleneck");
      json.writeStringField("cause", bottleneck.cause().word());
      json.writeStringField("node", bottleneck.node());
      json.writeStringField("peer", bottleneck.peer());
      json.writeEndObject();
    }
    json.writeObjectFieldStart("addresses");
    for (var member : group.addresses().entrySet()) {
      json.writeStringField(member.getKey(), member.getValue().toString());
    }
    json.writeEndObject();
    json.writeEndObject();
  }

  private void peer(Status.Peer peer) throws IOException {
    json.writeStartObject();
    json.writeStringField("name", peer.name());
    json.writeStringField("site", peer.site());
    json.writeStringField("address", peer.address().toString());
    json.writeStringField("reach", peer.reach().name().toLowerCase(Locale.ROOT));
    json.writeNumberField("rtt_ms", peer.roundTripUs() / 1000.0);
    json.writeNumberField("packet_bytes", peer.packetBytes());
    strings("grants", peer.grants());
    json.writeObjectFieldStart("way");
    json.writeStringField("through", peer.way().through());
    json.writeBooleanField("tcp", peer.way().tcp());
    json.writeBooleanField("to_relay", peer.way().toRelay());
    json.writeNumberField("bytes_per_day", peer.way().bytesPerDay());
    json.writeBooleanField("local", peer.way().local());
    json.writeEndObject();
    json.writeEndObject();
  }

  private void place(String view, long seq) throws IOException {
    json.writeStringField("view", view);
    json.writeNumberField("seq", seq);
  }

  private void strings(String name, List<String> values) throws IOException {
    json.writeArrayFieldStart(name);
    for (String value : values) {
      json.writeString(value);
    }
    json.writeEndArray();
  }

  private void begin(String event, String group) throws IOException {
    begin(event);
    json.writeStringField("group", group);
  }

  private void begin(String event) throws IOException {
    json.writeStartObject();
    json.writeStringField("event", event);
  }

  private void end() throws IOException {
    json.writeEndObject();
    json.writeRaw('\n');
    json.flush();
  }
}
