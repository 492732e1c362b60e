package quarry.meta.hadoop;

import java.io.IOException;
import org.apache.hadoop.fs.s3a.S3AFileSystem;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.SdkServiceClientConfiguration;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.retry.RetryPolicy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.HeadBucketRequest;

/** For Hadoop 3.4 and later, which use version 2 of the AWS SDK. */
final class Sdk2ClusterRequest implements ClusterRequest {
  private final S3Client client;
  private final HeadBucketRequest request;

  Sdk2ClusterRequest(S3AFileSystem fs) {
    client = fs.getS3AInternals().getAmazonS3Client(REQUEST_HEADER);
    request =
        HeadBucketRequest.builder()
            .bucket(fs.getBucket())
            .overrideConfiguration(
                call ->
                    call.putHeader(REQUEST_HEADER, "1")
                        .apiCallTimeout(TIMEOUT)
                        .addPlugin(Sdk2ClusterRequest::leaveRetriesToCaller))
            .build();
  }

  @SuppressWarnings("deprecation") // The SDK of Hadoop 3.4.1 lacks the successor.
  private static void leaveRetriesToCaller(SdkServiceClientConfiguration.Builder call) {
    call.overrideConfiguration(
        call.overrideConfiguration().toBuilder().retryPolicy(RetryPolicy.none()).build());
  }

  @Override
  public Answer send() throws IOException {
    try {
      client.headBucket(request);
      return Answer.ACCEPTED;
    } catch (AwsServiceException e) {
      return new Answer(
          e.statusCode(), e.awsErrorDetails().sdkHttpResponse().firstMatchingHeader(ANSWER_HEADER));
    } catch (SdkException e) {
      throw new IOException(e);
    }
  }
}
