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
  <artifactId>quarry-meta-transfer</artifactId>
  <description>Import and export of the namespace as files</description>

  <dependencies>
    <dependency>
      <groupId>com.tessellate.quarry</groupId>
      <artifactId>quarry-meta-files</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.tessellate.quarry</groupId>
      <artifactId>quarry-meta-client-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.tessellate.quarry</groupId>
      <artifactId>quarry-meta-namespace</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.tessellate.quarry</groupId>
      <artifactId>quarry-meta-archive</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-csv</artifactId>
      <version>1.14.1</version>
    </dependency>
    <dependency>
      <groupId>commons-codec</groupId>
      <artifactId>commons-codec</artifactId>
    </dependency>
    <dependency>
      <groupId>commons-io</groupId>
      <artifactId>commons-io</artifactId>
    </dependency>
  </dependencies>
</project>
