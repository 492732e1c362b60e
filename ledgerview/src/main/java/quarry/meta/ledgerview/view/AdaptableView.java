package quarry.meta.ledgerview.view;

import java.util.function.ToLongFunction;

/**
 * A view whose settings nobody has chosen, so that it keeps those in the database. Its own apply
 * only where the database does not have the view yet.
 */
public interface AdaptableView extends View {
  /** The view that has this {@link #definition}. */
  View as(String definition);

  /**
   * The view for a database whose catalog does not have it, or has lost it.
   *
   * @param copied a copy of its definition, which may be empty or damaged
   * @param highest each column's highest number in the rows that are left, or 0
   */
  View fitting(String copied, ToLongFunction<String> highest);

  /** The form of {@code view} that comes nearest to a stored definition. */
  static View adapt(View view, String definition) {
    return view instanceof AdaptableView adaptable ? adaptable.as(definition) : view;
  }
}
