<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>harrow</groupId>
    <artifactId>harrow</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>harrow-protocol</artifactId>

  <dependencies>
    <dependency>
      <groupId>harrow</groupId>
      <artifactId>harrow-crypto</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>harrow</groupId>
      <artifactId>harrow-testing</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>harrow</groupId>
      <artifactId>harrow-earlier</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <argLine>--enable-native-access=ALL-UNNAMED -XX:+UseSerialGC -Xmx1g</argLine>
          <forkCount>0.5C</forkCount>
          <!-- Runs each simulated test under several draws (docs/testing.md). -->
          <systemPropertyVariables>
            <junit.jupiter.extensions.autodetection.enabled>true</junit.jupiter.extensions.autodetection.enabled>
          </systemPropertyVariables>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <!-- The simulated network, for the tests in `security`. -->
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
            <configuration>
              <includes>
                <include>harrow/protocol/network/**</include>
                <include>harrow/protocol/session/Dials*</include>
                <include>harrow/protocol/Internals*</include>
                <include>harrow/protocol/Wiretap*</include>
              </includes>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <configuration>
          <!-- Each of Spin's searches takes one core, and up to 1.5 GB. -->
          <properties>
            <configurationParameters>
              junit.jupiter.execution.parallel.enabled=true
              junit.jupiter.execution.parallel.mode.default=concurrent
              junit.jupiter.execution.parallel.config.executor-service=worker_thread_pool
              junit.jupiter.execution.parallel.config.dynamic.factor=0.25
            </configurationParameters>
          </properties>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
