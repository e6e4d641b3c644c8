<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>harrow</groupId>
    <artifactId>harrow</artifactId>
    <version>0.2.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>harrow-earlier</artifactId>
  <description>Signs, for tests, what earlier authorities did. Nothing of it is shipped.</description>

  <dependencies>
    <dependency>
      <groupId>harrow</groupId>
      <artifactId>harrow-crypto</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
