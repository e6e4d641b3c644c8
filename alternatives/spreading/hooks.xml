<?xml version="1.0" encoding="UTF-8"?>
<!-- Lets Spreading decide whom a site hangs from, whatever the uplinks do. -->
<project default="hook">
  <import file="../hooked/macros.xml"/>

  <target name="hook">
    <borrow files="roster/Shape.java ordering/Sharing.java"/>

    <hook in="roster/Shape" at="parentsBetweenSites() {" put="parentsBetweenSites() {
        return Spreading.chosen().parents(heads, mySite);
      }
      List&lt;Member> shippedParentsBetweenSites() {"/>

    <!-- Nobody turns to couriers. -->
    <hook in="ordering/Sharing" at="MIN_CHILDREN = 3;" put="MIN_CHILDREN = Integer.MAX_VALUE;"/>
  </target>
</project>
