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
  <artifactId>quarry-meta-launcher</artifactId>
  <description>Starts a local cluster, one process per node</description>

  <dependencies>
    <dependency>
      <groupId>com.tessellate.quarry</groupId>
      <artifactId>quarry-meta-server</artifactId>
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
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.xerial</groupId>
      <artifactId>sqlite-jdbc</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>
</project>
