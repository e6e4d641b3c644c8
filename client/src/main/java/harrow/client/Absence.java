package harrow.client;

import java.util.List;

/**
 * How one view differs from those who belong to its group. See {@link Client#onAbsence}.
 *
 * @param missing the devices that belong, and are not in the view
 * @param complete whether the node has no sign of any more
 * @param passing the devices that are in the view, and do not belong
 * @param unconfirmed those of the missing that belong only on another member's word
 */
public record Absence(
    String group,
    String view,
    List<String> missing,
    boolean complete,
    List<String> passing,
    List<String> unconfirmed) {
  /** Of a view from which nobody is missing on another member's word alone. */
  public Absence(
      String group, String view, List<String> missing, boolean complete, List<String> passing) {
    this(group, view, missing, complete, passing, List.of());
  }
}
