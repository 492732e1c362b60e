package quarry.meta.transfer;

import org.jspecify.annotations.Nullable;

/**
 * A good row of an object or a delete marker.
 *
 * @param export the export that it is part of, if any. Its class is then no typing mistake
 */
record Row(Place place, KeyState state, ExportFormat.@Nullable Origin export) {}
