<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>harrow</groupId>
    <artifactId>harrow</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>harrow-security</artifactId>
  <description>Attacks and fuzzers. It holds tests alone, and nothing of it is shipped.</description>

  <dependencies>
    <dependency>
      <groupId>harrow</groupId>
      <artifactId>harrow-node</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>harrow</groupId>
      <artifactId>harrow-bridge</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>harrow</groupId>
      <artifactId>harrow-tak</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>harrow</groupId>
      <artifactId>harrow-cli</artifactId>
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
    <dependency>
      <groupId>harrow</groupId>
      <artifactId>harrow-protocol</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <skipIfEmpty>true</skipIfEmpty>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- A node's own limit, so that what would exhaust a node fails here. -->
          <argLine>--enable-native-access=ALL-UNNAMED -XX:+UseSerialGC -Xmx112m</argLine>
          <forkCount>0.5C</forkCount>
          <!-- Runs each simulated test under several draws (docs/testing.md). -->
          <systemPropertyVariables>
            <junit.jupiter.extensions.autodetection.enabled>true</junit.jupiter.extensions.autodetection.enabled>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- For `fuzz`. The tests replay the corpus without Jazzer. -->
    <!-- Off, since each fuzzer takes ten minutes. It tries new inputs; that gain was not measured.
         Run it after changing a decoder. See journal/attacks.md. -->
    <profile>
      <id>fuzz</id>
      <dependencies>
        <dependency>
          <groupId>com.code-intelligence</groupId>
          <artifactId>jazzer</artifactId>
          <version>0.30.0</version>
        </dependency>
      </dependencies>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-dependency-plugin</artifactId>
            <version>3.11.0</version>
            <executions>
              <execution>
                <phase>package</phase>
                <goals>
                  <goal>copy-dependencies</goal>
                </goals>
                <configuration>
                  <outputDirectory>${harrow.fuzz.lib}</outputDirectory>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
