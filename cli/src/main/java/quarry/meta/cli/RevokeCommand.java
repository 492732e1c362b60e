package quarry.meta.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.security.Authority;
import quarry.meta.security.KeyAdoption;

@Command(
    name = "revoke",
    sortOptions = false,
    description = "Revoke a credential, and tell the running cluster.")
final class RevokeCommand extends CredentialsCommand.Action {
  @Parameters(index = "1", paramLabel = "NAME")
  private String name;

  @Option(
      names = "--rotate",
      description =
          "For a node whose folder may have leaked: also end every token, S3 key and adopted key"
              + " at once.")
  private boolean rotate;

  @Option(
      names = "--not-leaked",
      description = "For a node: you confirm that nobody else has its folder, so keys may stay.")
  private boolean notLeaked;

  @Mixin private ClientOptions cluster;

  @Override
  void run(Authority authority) throws IOException {
    boolean isNode = isNode(authority.named(name));
    requireChoice(isNode);
    try (QuarryClient client = connect(cluster, authority)) {
      Revoker revoker = new Revoker(authority, client);
      revoker.revoke(name, isNode, rotate);
      noteDone("Revoked " + name + ".");
      if (rotate) {
        revoker.rotate(Duration.ZERO);
        noteDone("Revoked " + name + ", and rotated.");
      }
    } catch (QuarryException e) {
      output.err().println("The cluster has not confirmed the revocation. Run this again.");
      throw e;
    }
    authority.requireUsableSecret();
    String text = "Revoked " + name + (rotate ? afterRotation(authority) : "");
    output.print(() -> text, () -> Output.object().put("revoked", name));
  }

  private void noteDone(String text) {
    output.noteDone(text, Output.object().put("revoked", name));
  }

  /** Goes by the name's valid credential, or on a repeat by any that it has had. */
  private static boolean isNode(List<Authority.Issued> named) {
    boolean isRepeat = named.stream().allMatch(Authority.Issued::revoked);
    return named.stream()
        .anyMatch(each -> (isRepeat || !each.revoked()) && each.holder().role().isNode());
  }

  private void requireChoice(boolean isNode) {
    if (isNode && rotate == notLeaked) {
      throw new IllegalArgumentException(
          name
              + " is a node, and whoever has its folder can make every token and S3 key. Give"
              + " either --rotate, which ends them all at once, or --not-leaked if nobody else can"
              + " have that folder. Nothing was revoked");
    }
    if (!isNode && (rotate || notLeaked)) {
      throw new IllegalArgumentException("--rotate and --not-leaked are for a node's credential");
    }
  }

  private String afterRotation(Authority authority) throws IOException {
    String adopted =
        !new KeyAdoption(authority).hasEverAdoptedKeys()
            ? ""
            : " The adopted keys have ended too: change them in Quarry, with any that you had"
                + " dropped, and adopt the new ones.";
    return ", and rotated. From %s, copy each node its access-keys.secret, then each client its keys.env.%s"
        .formatted(folder, adopted);
  }
}
