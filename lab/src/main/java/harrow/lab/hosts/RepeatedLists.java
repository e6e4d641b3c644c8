package harrow.lab.hosts;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import java.io.IOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * A Jackson mix-in for a tenure. A note spells out each list of members once, and after that gives
 * its number. Otherwise the judge of a group of 2,000 would read gigabytes.
 */
interface RepeatedLists {
  @JsonSerialize(using = Writer.class)
  @JsonDeserialize(using = Reader.class)
  List<String> members();

  @JsonSerialize(using = Writer.class)
  @JsonDeserialize(using = Reader.class)
  List<String> movedWith();

  /** A machine's records share one copy of each list, so identity finds the repeats. */
  final class Writer extends JsonSerializer<List<String>> {
    private record Written(Map<List<String>, Integer> numbers) {}

    @Override
    public void serialize(List<String> list, JsonGenerator json, SerializerProvider note)
        throws IOException {
      if (note.getAttribute(Written.class) == null) {
        note.setAttribute(Written.class, new Written(new IdentityHashMap<>()));
      }
      Map<List<String>, Integer> numbers = ((Written) note.getAttribute(Written.class)).numbers;
      Integer number = numbers.putIfAbsent(list, numbers.size());
      note.defaultSerializeValue(number == null ? list : number, json);
    }
  }

  final class Reader extends JsonDeserializer<List<String>> {
    private record Read(List<List<String>> lists) {}

    @Override
    public List<String> deserialize(JsonParser json, DeserializationContext note)
        throws IOException {
      if (note.getAttribute(Read.class) == null) {
        note.setAttribute(Read.class, new Read(new ArrayList<>()));
      }
      List<List<String>> lists = ((Read) note.getAttribute(Read.class)).lists;
      if (json.hasToken(JsonToken.VALUE_NUMBER_INT)) {
        return lists.get(json.getIntValue());
      }
      lists.add(List.of(note.readValue(json, String[].class)));
      return lists.getLast();
    }
  }
}
