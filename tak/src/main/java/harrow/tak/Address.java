package harrow.tak;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Works out whether an event is for certain people: any field that names another room than
 * everybody's makes it so. Where an element stands does not matter, so that none can hide.
 */
final class Address {
  /** Callsigns that some clients write in a destination to mean everybody. */
  private static final Set<String> EVERYBODY = Set.of("All Streaming", Cot.ALL_CHAT);

  /** A chat's uid is this, its sender, its room and its own id, with dots between. */
  private static final String CHAT_UID = "GeoChat.";

  private final List<String> rooms = new ArrayList<>();

  /** ATAK gives everybody's room a fixed id, and a title in the phone's language. */
  private String title = Cot.ALL_CHAT;

  private boolean hasDestination;

  void note(String element, Map<String, String> attributes) {
    switch (element) {
      case "dest" ->
          hasDestination |=
              attributes.size() != 1
                  || !EVERYBODY.contains(attributes.getOrDefault("callsign", ""));
      case "__chat", "chatgrp" -> {
        String id = attributes.getOrDefault("id", "");
        String chatroom = attributes.getOrDefault("chatroom", "");
        title = EVERYBODY.contains(id) && !chatroom.isEmpty() ? chatroom : title;
        rooms.add(id.isEmpty() ? chatroom : id);
      }
      case "remarks" -> rooms.add(attributes.getOrDefault("to", ""));
      default -> {}
    }
  }

  boolean isForSome(String uid) {
    return hasDestination
        || rooms.stream().anyMatch(room -> !room.isEmpty() && !EVERYBODY.contains(room))
        || namesAnotherRoom(uid);
  }

  private boolean namesAnotherRoom(String uid) {
    return uid.startsWith(CHAT_UID)
        && uid.chars().filter(each -> each == '.').count() >= 3
        && !uid.contains("." + title + ".")
        && EVERYBODY.stream().noneMatch(room -> uid.contains("." + room + "."));
  }
}
