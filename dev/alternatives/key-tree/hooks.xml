<?xml version="1.0" encoding="UTF-8"?>
<!-- Lets KeyTree into four of the protocol's files. -->
<project default="hook">
  <import file="../hooked/macros.xml"/>

  <target name="hook">
    <borrow files="frame/Codec.java frame/RollCallFrame.java membership/Rekey.java membership/RollCall.java"/>

    <!-- One more kind of frame. The codec gives an unlisted kind the type 255. -->
    <hook in="frame/RollCallFrame" at="long attempt();" put="long attempt();
      record Aside(String group, long attempt, byte[] body) implements RollCallFrame {
        @Override public void write(Writer out) { out.id(attempt).blob(body); }
      }"/>
    <hook in="frame/Codec" at="default -> throw"
        put="case 255 -> new RollCallFrame.Aside(in.text(), in.id(), in.blob()); default -> throw"/>

    <!-- A KeyTree in place of the Fold. -->
    <hook in="membership/RollCall" at="keytree.Fold;" put="keytree.KeyTree;"/>
    <hook in="membership/RollCall" at="private final Fold fold;" put="final KeyTree fold;"/>
    <hook in="membership/RollCall" at="new Fold(" put="KeyTree.chosen(call, caller, "/>
    <hook in="membership/RollCall" at="fold.add(" put="fold.add(child, "/>

    <!-- It hears its own frames and of lost children, and may delay or fail the root's decision. -->
    <hook in="membership/Rekey" at="case Call call ->" put="
      case RollCallFrame.Aside aside -> { if (current != null) { current.fold.receive(from, aside.body()); } }
      case Call call ->"/>
    <hook in="membership/Rekey" at="rollCall.include(child);"
        put="if (!rollCall.fold.isClosed()) { rollCall.include(child); }"/>
    <hook in="membership/Rekey" at="rollCall.excuse(child);"
        put="rollCall.excuse(child); rollCall.fold.lose(child);"/>
    <hook in="membership/Rekey" at="current.hasExpired()"
        put="current.hasExpired() || current.fold.hasFailed()"/>
    <hook in="membership/Rekey" at="current.isReadyToAnswer()"
        put="current.isReadyToAnswer() &amp;&amp; current.fold.close()"/>
  </target>
</project>
