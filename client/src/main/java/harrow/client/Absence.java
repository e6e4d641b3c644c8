package harrow.client;

import java.util.List;

/**
 * How one view differs from those who belong to its group. See {@link Client#onAbsence}.
 *
 * @param missing the devices that belong, and are not in the view
 * @param complete whether the node has no sign of any more
 * @param passing the devices that are in the view, and do not belong
 */
public record Absence(
    String group, String view, List<String> missing, boolean complete, List<String> passing) {}
