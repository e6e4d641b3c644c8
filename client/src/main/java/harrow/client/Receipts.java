package harrow.client;

import java.util.List;
import java.util.Map;

/**
 * Who has a kept message.
 *
 * @param stored the devices that have signed that it is on their disks, with all of its file
 * @param waiting the other devices that it is owed to
 * @param fileBytes about how much of the file those have that are waiting, if they have any
 */
public record Receipts(
    String group,
    String id,
    List<String> stored,
    List<String> waiting,
    Map<String, Long> fileBytes) {}
