<?xml version="1.0" encoding="UTF-8"?>
<!-- Lets Spreading decide whom a site hangs from and who forwards, whatever the uplinks do. -->
<project default="hook">
  <import file="../hooked/macros.xml"/>

  <target name="hook">
    <borrow files="roster/Shape.java ordering/Sharing.java ordering/Followers.java"/>

    <hook in="roster/Shape" at="parentsBetweenSites() {" put="parentsBetweenSites() {
        if (!Spreading.chosen().hasCouriers()) {
          return Spreading.chosen().parents(heads, mySite);
        }"/>

    <!-- Couriers always or never. Links are still thrifty only once an uplink has overflowed. -->
    <hook in="ordering/Sharing" at="farChildren >= MIN_CHILDREN"
        put="farChildren >= MIN_CHILDREN &amp;&amp; harrow.protocol.roster.Spreading.chosen().hasCouriers()"/>
    <hook in="ordering/Sharing" at="return capacity > 0 &amp;&amp; " put="return "/>
    <hook in="ordering/Followers" at="follower.link.economise();"
        put="if (sharing.capacity() > 0) { follower.link.economise(); }"/>
  </target>
</project>
