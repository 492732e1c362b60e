package quarry.meta.security;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import quarry.meta.client.CredentialFolder;
import quarry.meta.protocol.Revocations;

/** Changes the {@link AdoptedKeys} in the operator's folder. */
public final class KeyAdoption {
  private final Authority authority;
  private final CredentialFolder own;
  private final LeakedSecrets leakedSecrets;

  public KeyAdoption(Authority authority) {
    this.authority = authority;
    this.own = authority.own();
    this.leakedSecrets = new LeakedSecrets(own.path());
  }

  /** Replaces the adopted keys, here and in each valid node's folder. A bad line changes none. */
  public AdoptedKeys.Listed adopt(String list) throws IOException {
    Map<String, Holder> holders = new HashMap<>();
    authority.issued().stream()
        .filter(credential -> !credential.revoked())
        .forEach(credential -> holders.put(credential.holder().name(), credential.holder()));
    Set<String> revoked = authority.revocations().keyIds();
    AdoptedKeys last = AdoptedKeys.read(own, authority.clusterId());
    leakedSecrets.inherit();
    Set<String> leaked = leakedSecrets.update(last, revoked);
    AdoptedKeys.Listed keys =
        AdoptedKeys.parse(AdoptedKeys.idAfter(revoked), list, holders, leaked);
    leakedSecrets.noteReplaced(last);
    PrivateFiles.write(
        own.path(),
        AdoptedKeys.LIMITED_FILE,
        keys.limited().stream().map(key -> key + "\n").collect(Collectors.joining()));
    PrivateFiles.write(own.path(), AdoptedKeys.FILE, keys.adopted().text(authority.clusterId()));
    for (Holder holder : holders.values()) {
      if (holder.role().isNode()) {
        PrivateFiles.createFolder(authority.folderOf(holder));
        authority.copy(AdoptedKeys.FILE, authority.folderOf(holder));
      }
    }
    return keys;
  }

  /** As {@link Authority#revoke}, for all the keys adopted so far. Later ones are not affected. */
  public Revocations revokeAdoptedKeys() throws IOException {
    for (Authority.Issued each : authority.issued()) {
      if (each.holder().role().isNode()) {
        leakedSecrets.noteHeldIn(authority.folderOf(each.holder()), authority.clusterId());
      }
    }
    AdoptedKeys last = AdoptedKeys.read(own, authority.clusterId());
    Revocations list = authority.revokeIds(List.of(last.id()));
    leakedSecrets.update(last, list.keyIds());
    return list;
  }

  /** Dropped keys count, since a node's folder may still hold them, or have leaked with them. */
  public boolean hasEverAdoptedKeys() throws IOException {
    return !leakedSecrets.everAdopted(AdoptedKeys.read(own, authority.clusterId())).isEmpty();
  }
}
