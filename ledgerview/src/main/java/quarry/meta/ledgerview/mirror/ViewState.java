package quarry.meta.ledgerview.mirror;

import org.jspecify.annotations.Nullable;

/**
 * What a store holds of one view.
 *
 * @param published null until the first build ends
 * @param building null unless a build is under way
 * @param hasRetired whether rows of a replaced generation are still to be deleted
 */
public record ViewState(
    @Nullable Generation published, @Nullable Generation building, boolean hasRetired) {

  /** The generation that the view has, or is about to have. */
  public @Nullable Generation newest() {
    return building != null ? building : published;
  }
}
