<?xml version="1.0" encoding="UTF-8"?>
<!-- Lets Spreading decide whom a site hangs from, whatever the uplinks do. -->
<project default="hook">
  <import file="../hooked/macros.xml"/>

  <target name="hook">
    <borrow files="roster/Shape.java overlay/Width.java"/>

    <hook in="roster/Shape" at="parentsBetweenSites(int width) {" put="parentsBetweenSites(int width) {
        return Spreading.chosen().parents(heads, mySite);
      }
      List&lt;Member> shippedParentsBetweenSites(int width) {"/>

    <!-- Nobody asks for a narrower tree. -->
    <hook in="overlay/Width" at="return wanted;" put="return Shape.WIDEST_STAR;"/>
  </target>
</project>
