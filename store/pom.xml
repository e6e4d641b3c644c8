<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>harrow</groupId>
    <artifactId>harrow</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>harrow-store</artifactId>

  <dependencies>
    <dependency>
      <groupId>harrow</groupId>
      <artifactId>harrow-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
