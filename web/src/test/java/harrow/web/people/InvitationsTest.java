package harrow.web.people;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.zxing.BinaryBitmap;
import com.google.zxing.RGBLuminanceSource;
import com.google.zxing.common.HybridBinarizer;
import com.google.zxing.qrcode.QRCodeReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InvitationsTest {
  @TempDir Path state;

  @Test
  void aNewTokenVoidsTheEarlierHoweverTheNameIsSpelt() throws IOException {
    Invitations invitations = new Invitations(state);
    String earlier = invitations.invite("mari\u0301a", List.of());
    String later = invitations.invite(" María ", List.of("ops"));
    assertThat(invitations.holder(earlier)).isEmpty();
    assertThat(new Invitations(state).holder(later)).contains(new Person("María", List.of("ops")));
    try (var files = Files.list(state.resolve("people"))) {
      Path file = files.findFirst().orElseThrow();
      assertThat(file + Files.readString(file)).doesNotContain(later);
      assertThat(Files.getPosixFilePermissions(file))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void aDamagedFileStopsNoWithdrawal() throws IOException {
    Invitations invitations = new Invitations(state);
    String token = invitations.invite("Omar", List.of());
    Files.writeString(state.resolve("people/0.json"), "{\"vers");
    Files.write(state.resolve("people/1.json"), new byte[] {-1, -2, 0, 7, -9});
    invitations.withdraw("omar");
    assertThat(invitations.holder(token)).isEmpty();
    assertThatThrownBy(() -> invitations.withdraw("Omar")).hasMessageContaining("nobody called");
  }

  @Test
  void namesThatCouldPassForSomethingElseAreRefused() {
    for (String name : List.of("", "a] b", "a, b", "a\nb", "a\u202eb", "x".repeat(41))) {
      assertThatThrownBy(() -> new Invitations(state).invite(name, List.of()))
          .hasMessageStartingWith("a person's name has");
    }
  }

  @Test
  void anotherLibraryReadsTheCodeThatATerminalShows() throws Exception {
    String link = "https://192.168.1.11:7443/#t=AAAAbbbbCCCCdddd-_-_1234";
    List<String> rows = new Qr(link).forTerminal().replaceAll("\033.*?m", "").lines().toList();
    int side = 4 * rows.getFirst().length();
    int[] pixels = new int[side * side];
    Arrays.setAll(
        pixels,
        at -> {
          int y = at / side / 4;
          char cell = rows.get(y / 2).charAt(at % side / 4);
          return cell == '█' || cell == (y % 2 == 0 ? '▀' : '▄') ? 0 : 0xffffff;
        });
    var picture = new BinaryBitmap(new HybridBinarizer(new RGBLuminanceSource(side, side, pixels)));
    assertThat(new QRCodeReader().decode(picture).getText()).isEqualTo(link);
  }
}
