<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.tessellate.quarry</groupId>
    <artifactId>quarry-meta</artifactId>
    <version>0.1.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>quarry-meta-simulation</artifactId>
  <description>The seeded simulator and its checkers</description>

  <dependencies>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tessellate.quarry</groupId>
      <artifactId>quarry-meta-consensus</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.tessellate.quarry</groupId>
      <artifactId>quarry-meta-listener-store</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.tessellate.quarry</groupId>
      <artifactId>quarry-meta-requests</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.tessellate.quarry</groupId>
      <artifactId>quarry-meta-client-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.tessellate.quarry</groupId>
      <artifactId>quarry-meta-ledgerview</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-nop</artifactId>
      <version>2.0.20</version>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>com.tessellate.quarry</groupId>
      <artifactId>quarry-meta-fakes</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
