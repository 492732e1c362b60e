package quarry.meta.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PacketLossTest {
  @Test
  void onlyLossThatLastsAndHasTrafficBehindItCounts(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("snmp");
    PacketLoss loss = new PacketLoss(file);
    long[][] counts = {{10_000, 0}, {20_000, 900}, {30_000, 1400}, {30_004, 1402}};
    double[] shares = new double[counts.length];
    for (int i = 0; i < counts.length; i++) {
      Files.writeString(
          file,
          "Ip: A\nIp: 1\nTcp: InSegs OutSegs RetransSegs\nTcp: 7 %d %d\n"
              .formatted(counts[i][0], counts[i][1]));
      shares[i] = loss.sample();
    }

    assertThat(shares).containsExactly(0, 0, 0.05, 0.002);
  }
}
