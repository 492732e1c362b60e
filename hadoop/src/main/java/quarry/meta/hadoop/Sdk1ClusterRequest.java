package quarry.meta.hadoop;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.fs.s3a.S3AFileSystem;

/**
 * For Hadoop 3.3, which uses version 1 of the AWS SDK. The connector is compiled without either, so
 * it calls them by reflection.
 */
final class Sdk1ClusterRequest implements ClusterRequest {
  private final Object client;
  private final String bucket;

  Sdk1ClusterRequest(S3AFileSystem fs) throws IOException {
    bucket = fs.getBucket();
    try {
      // This is the only public way to the client. Hadoop 3.4 renamed it getAmazonS3Client.
      client =
          S3AFileSystem.class
              .getMethod("getAmazonS3ClientForTesting", String.class)
              .invoke(fs, REQUEST_HEADER);
    } catch (ReflectiveOperationException e) {
      throw new IOException("this Hadoop needs " + Settings.SEEDS_ENDPOINT, e);
    }
  }

  @Override
  public Answer send() throws IOException {
    try {
      return headBucket();
    } catch (ReflectiveOperationException e) {
      throw new IOException(e);
    }
  }

  private Answer headBucket() throws IOException, ReflectiveOperationException {
    Class<?> type = sdkClass("services.s3.model.HeadBucketRequest");
    Object request = type.getConstructor(String.class).newInstance(bucket);
    type.getMethod("putCustomRequestHeader", String.class, String.class)
        .invoke(request, REQUEST_HEADER, "1");
    type.getMethod("setSdkClientExecutionTimeout", int.class)
        .invoke(request, (int) TIMEOUT.toMillis());
    try {
      sdkClass("services.s3.AmazonS3").getMethod("headBucket", type).invoke(client, request);
      return Answer.ACCEPTED;
    } catch (InvocationTargetException e) {
      return answerIn(e.getTargetException());
    }
  }

  private static Answer answerIn(Throwable failure)
      throws IOException, ReflectiveOperationException {
    Class<?> refusal = sdkClass("AmazonServiceException");
    if (!refusal.isInstance(failure)) {
      throw new IOException(failure);
    }
    Object headers = refusal.getMethod("getHttpHeaders").invoke(failure);
    Map<?, ?> byName = (Map<?, ?>) Objects.requireNonNullElse(headers, Map.of());
    return new Answer(
        (Integer) refusal.getMethod("getStatusCode").invoke(failure),
        byName.entrySet().stream()
            .filter(header -> ANSWER_HEADER.equalsIgnoreCase((String) header.getKey()))
            .map(header -> (String) header.getValue())
            .findFirst());
  }

  private static Class<?> sdkClass(String name) throws ClassNotFoundException {
    return Class.forName("com.amazonaws." + name, true, S3AFileSystem.class.getClassLoader());
  }
}
