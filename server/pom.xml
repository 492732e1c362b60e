<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.tessellate.quarry</groupId>
    <artifactId>quarry-meta</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>quarry-meta-server</artifactId>
  <description>A node: threads, sockets and request handling</description>

  <dependencies>
    <dependency>
      <groupId>com.tessellate.quarry</groupId>
      <artifactId>quarry-meta-requests</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.tessellate.quarry</groupId>
      <artifactId>quarry-meta-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.tessellate.quarry</groupId>
      <artifactId>quarry-meta-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.tessellate.quarry</groupId>
      <artifactId>quarry-meta-security</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.tessellate.quarry</groupId>
      <artifactId>quarry-meta-gateway</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-transport-native-epoll</artifactId>
      <classifier>linux-x86_64</classifier>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-transport-classes-epoll</artifactId>
    </dependency>
    <dependency>
      <groupId>at.yawk.lz4</groupId>
      <artifactId>lz4-java</artifactId>
    </dependency>
    <dependency>
      <groupId>org.awaitility</groupId>
      <artifactId>awaitility</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
