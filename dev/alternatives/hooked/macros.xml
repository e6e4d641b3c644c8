<?xml version="1.0" encoding="UTF-8"?>
<!--
  The protocol's files are copied at every build, so an alternative differs from the commit that
  ./base names by its hooks alone. A hook that no longer fits fails the build.
-->
<project>
  <macrodef name="borrow">
    <attribute name="files"/>
    <sequential>
      <copy todir="${hooked}" overwrite="true">
        <fileset dir="../../protocol/src/main/java/harrow/protocol" includes="@{files}"/>
      </copy>
    </sequential>
  </macrodef>

  <macrodef name="hook">
    <attribute name="in"/>
    <attribute name="at"/>
    <attribute name="put"/>
    <sequential>
      <replace file="${hooked}/@{in}.java" token="@{at}" value="@{put}" failOnNoReplacements="true"/>
    </sequential>
  </macrodef>
</project>
