package quarry.meta.faults.workload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.protocol.wire.ErrorCode;

class TenantTest {
  @ParameterizedTest
  @CsvSource({
    "OK, true, false, true",
    "ACCESS_DENIED, false, false, true",
    "UNAVAILABLE, true, true, true",
    "OK, false, true, false",
    "ACCESS_DENIED, true, true, false",
    "NO_SUCH_BUCKET, false, true, false",
    "UNAVAILABLE, false, false, false"
  })
  void faultsExcuseOnlyARefusalOrSilence(
      ErrorCode outcome, boolean isEntitled, boolean isAmongFaults, boolean isAllowed) {
    assertThat(Tenant.isAllowed(outcome, isEntitled, isAmongFaults)).isEqualTo(isAllowed);
  }
}
