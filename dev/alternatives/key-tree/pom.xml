<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>harrow</groupId>
    <artifactId>harrow-alternative-hooked</artifactId>
    <version>0.2.0</version>
    <relativePath>../hooked/pom.xml</relativePath>
  </parent>
  <artifactId>harrow-alternative-key-tree</artifactId>
  <description>Key trees that lost.</description>
</project>
