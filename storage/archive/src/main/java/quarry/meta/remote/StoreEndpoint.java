package quarry.meta.remote;

import java.io.IOException;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * The S3 endpoint of the object store whose records the cluster keeps.
 *
 * @param authorities those that may sign its certificate; if empty, the JVM's own
 * @param profile the AWS profile that has its keys; if empty, they are sought as usual
 */
public record StoreEndpoint(URI url, List<X509Certificate> authorities, String profile) {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(30);

  public StoreEndpoint {
    if (url.getHost() == null
        || !List.of("http", "https").contains(String.valueOf(url.getScheme()))) {
      throw new IllegalArgumentException("the store's address must begin with https:// or http://");
    }
  }

  /**
   * Makes a client with the keys and region of the SDK's variables or, for keys, its profile. It
   * calls no host but the store.
   */
  public S3Client connect(int connections) throws IOException {
    Apache5HttpClient.Builder http = Apache5HttpClient.builder().maxConnections(connections);
    if (!authorities.isEmpty()) {
      TrustManager[] trust = trustManagers();
      http.tlsTrustManagersProvider(() -> trust);
    }
    return S3Client.builder()
        .endpointOverride(url)
        .region(Region.of(SdkSystemSetting.AWS_REGION.getStringValue().orElse("us-east-1")))
        .credentialsProvider(keys())
        .httpClientBuilder(http)
        .serviceConfiguration(s3 -> s3.pathStyleAccessEnabled(true).chunkedEncodingEnabled(false))
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .overrideConfiguration(settings -> settings.apiCallAttemptTimeout(ATTEMPT_TIMEOUT))
        .build();
  }

  private AwsCredentialsProvider keys() {
    AwsCredentialsProvider keys =
        !profile.isEmpty()
            ? ProfileCredentialsProvider.create(profile)
            : AwsCredentialsProviderChain.of(
                SystemPropertyCredentialsProvider.create(),
                EnvironmentVariableCredentialsProvider.create(),
                ProfileCredentialsProvider.create());
    try {
      keys.resolveCredentials();
      return keys;
    } catch (SdkClientException e) {
      throw new IllegalArgumentException(
          !profile.isEmpty()
              ? "the AWS profile " + profile + " gives no keys"
              : "give the store's keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or an AWS"
                  + " profile",
          e);
    }
  }

  private TrustManager[] trustManagers() throws IOException {
    try {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      for (X509Certificate authority : authorities) {
        trusted.setCertificateEntry("authority-" + trusted.size(), authority);
      }
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(trusted);
      return factory.getTrustManagers();
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot trust the store's authority: " + e.getMessage(), e);
    }
  }
}
