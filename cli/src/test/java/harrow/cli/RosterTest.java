package harrow.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.BundleFiles;
import harrow.crypto.Credential;
import harrow.crypto.CredentialFiles;
import harrow.crypto.Identity;
import harrow.node.fleet.FleetList;
import harrow.node.settings.ConfigFile;
import harrow.node.settings.FleetOptions;
import harrow.node.settings.Options;
import harrow.node.settings.Settings;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * {@code ca apply} and {@code ca install}. In a command line, {@code ~} is the test's directory.
 */
class RosterTest {
  private record Run(int exit, String out, String err) {}

  private static final String APPLY = "apply ~/ca ~/roster.csv --out ~/keys";
  private static final String INSTALL = "install ~/keys/ana --to ~/device";
  private static final String ROSTER =
      """
      name,groups,join,site,peers
      ana,ops-* medics,medics,Valley 3,10.0.3.1 hq.example:7500
      ben,medics,,,
      cho,boats,boats,port,10.0.3.1
      """;

  @TempDir Path home;

  @BeforeEach
  void makeAnAuthority() throws IOException {
    succeed("init ~/ca");
    roster(ROSTER);
  }

  @Test
  void eachRowGetsCredentialsAndSettings() throws IOException {
    assertThat(succeed(APPLY))
        .contains("ana: new, for ops-* medics")
        .endsWith("done: 3 new, 0 changed, 0 unchanged\n");

    assertIsAna("keys/ana");
    assertThat(identity("keys/ana").pass()).isPresent();
    assertThat(preloaded("ana")).containsExactly("ana", "ben");
    assertThat(preloaded("cho")).containsExactly("cho");
  }

  @Test
  void rowsThatNameCoordinatorsGetTheirSitesGroupAndTheCoordinatorAList() throws IOException {
    roster(
        """
        name,groups,site,coordinators
        ana,ops,hq,ana
        ben,ops,Valley 3,ana
        cho,ops,Valley-3,ana
        dee,ops,hq,
        """);
    succeed(APPLY);
    succeed(INSTALL);

    FleetOptions ana = ConfigFile.read(home.resolve("device/harrow.toml")).fleet();
    assertThat(ana.coordinators()).containsExactly("ana");
    assertThat(FleetList.read(ana.list()).devices())
        .extracting(FleetList.Device::fleet)
        .containsExactly("fleet.hq", fleetOf("ben").group(), "fleet.Valley-3")
        .doesNotHaveDuplicates();
    assertThat(identity("keys/ana").credential().grants("fleet.Valley-3")).isTrue();
    assertThat(identity("keys/cho").credential().grants()).containsExactly("ops", "fleet.Valley-3");
    assertThat(fleetOf("cho").list()).isNull();
    assertThat(fleetOf("dee")).isEqualTo(FleetOptions.NONE);
    assertThat(succeed(APPLY)).endsWith("0 new, 0 changed, 4 unchanged\n");
  }

  @Test
  void aLargeSiteHasSeveralFleetGroupsAndANewRowMovesNobody() throws IOException {
    String header = "name,groups,site,coordinators\n";
    String rows =
        IntStream.range(0, 65).mapToObj("d%d,ops,hq,d0\n"::formatted).collect(Collectors.joining());
    roster(header + rows);
    succeed(APPLY);

    roster(header + "ana,ops,hq,d0\n" + rows);

    assertThat(succeed(APPLY))
        .contains("d0: a new list", "ana: new, for ops fleet.hq.2")
        .endsWith("1 new, 1 changed, 64 unchanged\n");
    assertThat(fleetOf("d63").group()).isEqualTo("fleet.hq");
  }

  @Test
  void norDoesItIfTheAuthorityHasLostWhatItIssued() throws IOException {
    String header = "name,groups,site,coordinators\n";
    String rows =
        IntStream.range(0, 65).mapToObj("d%d,ops,hq,d0\n"::formatted).collect(Collectors.joining());
    roster(header + rows);
    succeed(APPLY);
    Files.delete(home.resolve("ca/issued"));
    roster(header + "ana,ops,hq,d0\n" + rows);

    assertThat(succeed(APPLY)).endsWith("1 new, 1 changed, 64 unchanged\n");
  }

  @Test
  void eachOfTwoSheetsIsReadByItsOwnHeader() throws IOException {
    roster("name,groups,site\nana,ops,hq\n\nName,Site,Groups\nben,port,medics\n");

    assertThat(succeed(APPLY)).endsWith("2 new, 0 changed, 0 unchanged\n");
    assertThat(identity("keys/ben").credential().grants()).containsExactly("medics");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          device,site,groups,note/ben,port,medics | looks like a header
          Name,Grants/ben,medics                  | looks like a header
          ben,ops,hq,"/cho,ops,hq,"               | ditto
          ben,ops,hq,"/Cho Li,ops,hq,"            | ditto
          ben,ops,",spare/cho,ops,",spare         | ditto
          ben,ops,","                             | ditto
          ben,ops,hq,"big/cho,ops,hq,screen 7"    | quotation mark
          ben,ops,S\u00e3o Tom\u00e9,spare        | under 'site' is not UTF-8
          """)
  void whatCannotBeReadAsItWasMeantIsRefusedByItsLine(String rows, String reason)
      throws IOException {
    String text = "name,groups,site,note\nana,ops,hq,\n" + rows.replace('/', '\n') + "\n";
    Files.writeString(home.resolve("roster.csv"), text, ISO_8859_1);

    assertThat(run(APPLY).err()).containsPattern("roster.csv:3: .*" + reason);
    assertThat(home.resolve("keys")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Depot 4\nHigh St,Harrowgate,HG1", "\nby day, or night"})
  void aNoteOfSeveralLinesThatHoldsNoDeviceIsIgnored(String note) throws IOException {
    roster("name,groups,address,site\nana,ops,\"" + note + "\",port\nben,ops,,hq\n");

    assertThat(run(APPLY).out()).endsWith("2 new, 0 changed, 0 unchanged\n");
  }

  @Test
  void aCellOfGroupsMayEndInWhatReadsLikeARow() throws IOException {
    roster("name,site,groups\nana,hq,\"ops\nboats,evac,med\"\n");

    assertThat(succeed(APPLY)).contains("ana: new, for ops boats evac med");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"\nben,hq,\"", "\"\nben,hq,med\"", "\"ops\nben,hq,\""})
  void butNotInADittoMark(String groups) throws IOException {
    roster("name,site,groups\nana,hq," + groups + "\n");

    assertThat(run(APPLY).err()).contains("ditto mark");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "name, groups, note\nana, ops, \"big\nben, ops, screen 7\"",
        "name; groups; site; note\nana; ops; hq; \"big\nben; ops; hq\ncho; ops; hq; 7\"",
        "name,note,groups\nana,\"big,ops\nben,screen 7\",ops",
        "note,name,groups\n\"big,ana,ops\nscreen 7\",ben,ops",
        "note,groups,name\r\"big,ops,ana\rscreen 7\",\"ops,boats\",ben",
        "name,groups,note\nana,ops,\"big\nCho Li,ops,screen 7\"",
        "name,groups,note\nana,ops,\"big\nben,ops\"",
        "name,groups,note,size\nana,ops,\"big\nben,ops,,7\"",
        "name,groups,note\nana,\"ops boats,spare\nben,ops,screen 7\"",
        "Fleet\nname,groups,\"note\nana,ops,screen 7\"\nben,ops"
      })
  void aStrayMarkAndALaterOneSwallowNoDeviceInAnyLayout(String text) throws IOException {
    roster(text);

    assertThat(refused(APPLY)).contains("roster.csv:2: a quotation mark takes in");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "name,groups,address\nana,ops,\"Depot 4\nLeeds, UK\"",
        "name,groups,address\nana,ops,\"Depot 4,\nLeeds, Yorkshire,\nLS1\"",
        "name,address,groups\nana,\"Depot 4\nLeeds, LS1\",ops",
        "address,name,groups\n\"Depot 4, Leeds\nYorkshire, LS1\",ana,ops"
      })
  void anAddressOfSeveralLinesIsReadInAnyColumn(String text) throws IOException {
    roster(text);

    assertThat(run(APPLY).out()).startsWith("ana: new, for ops\n").contains("done: 1 new");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ana,ops\nben,ops\nTotal,2",
        "ana,ops\nben,ops\nErgebnis,2",
        "ana,1\nben,2\nTOTAL,7 devices\ncho,3"
      })
  void aRowOfTotalsIsNoDevice(String rows) throws IOException {
    roster("name,groups\n" + rows);

    assertThat(refused(APPLY)).contains("roster.csv:4: this looks like a row of totals");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ana,1\nben,1", "ana,ops\nben,112", "ana,ops\ntotal,ops"})
  void aGroupMayStillBeANumber(String rows) throws IOException {
    roster("name,groups\n" + rows);

    assertThat(succeed(APPLY)).endsWith("2 new, 0 changed, 0 unchanged\n");
  }

  @Test
  void whatIsNotUtf8CostsNothingInAColumnThatIsIgnored() throws IOException {
    String text =
        "name,r\u00f4le,groups\r\nana,\"Jos\u00e9,\r\nby day, or night\",ops\r\nben,caf\u00e9,ops\r\n";
    Files.writeString(home.resolve("roster.csv"), text, ISO_8859_1);

    assertThat(run(APPLY).out()).contains("ana: new, for ops", "ben: new, for ops");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "name,groups,coordinators\nana,ops,ana\nben,ops,ana\n",
        "name,groups,site\nana,ops,hq\nben,ops,Port 2\n",
        "name,groups\nana,ops\nben,ops\n"
      })
  void aColumnThatIsAbsentChangesNothing(String shorter) throws IOException {
    roster("name,groups,site,coordinators\nana,ops,hq,ana\nben,ops,Port 2,ana\n");
    succeed(APPLY);
    String settings = Files.readString(home.resolve("keys/ben/harrow.toml"));
    roster(shorter);

    assertThat(succeed(APPLY)).endsWith("0 new, 0 changed, 2 unchanged\n");

    Files.move(home.resolve("keys/ben"), home.resolve("gone"));
    assertThat(run(APPLY).out()).contains("ben: files written again").contains("1 unchanged");
    assertThat(home.resolve("keys/ben/harrow.toml")).hasContent(settings);

    assertThat(run(APPLY + "-2").err()).contains("roster.csv:3: ben reports in", "a column");
  }

  @Test
  void whereADeviceWasIsKnownAlthoughTheCoordinatorsDirectoryHasGone() throws IOException {
    roster("name,groups,site,coordinators\nana,ops,hq,ana\nben,ops,port,ana\n");
    succeed(APPLY);
    succeed(INSTALL);
    roster("name,groups,site,coordinators\nana,ops,hq,ana\nben,ops,valley,ana\n");

    assertThat(run(APPLY + "-2").exit()).isZero();
    Files.delete(home.resolve("ca/issued"));
    assertThat(run(APPLY + "-3").exit()).isZero();
    succeed("install ~/keys-3/ana --to ~/device");

    for (String list : List.of("keys-2/ana/fleet.json", "device/fleet.json")) {
      assertThat(FleetList.read(home.resolve(list)).devices().getLast().former())
          .containsExactly("fleet.port");
    }
  }

  @Test
  void aCoordinatorsListRemembersWhereADeviceWas() throws IOException {
    for (String site : List.of("port", "valley", "hill")) {
      roster("name,groups,site,coordinators\nana,ops,hq,ana\nben,ops," + site + ",ana\n");
      assertThat(run(APPLY).exit()).isZero();
    }

    assertThat(FleetList.read(fleetOf("ana").list()).devices().getLast().former())
        .containsExactly("fleet.port", "fleet.valley");
    assertThat(succeed(APPLY)).endsWith("0 new, 0 changed, 2 unchanged\n");
  }

  private FleetOptions fleetOf(String name) throws IOException {
    return ConfigFile.read(home.resolve("keys/" + name + "/harrow.toml")).fleet();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFFName;Groups;JOIN;Site;Peers\r\n;;;;\r\nana;ops-* medics;medics;Valley 3;10.0.3.1 hq.example:7500\r\n",
        "sep=;\n\"peers\";\"site\";\"join\";\"groups\";\"name\"\n10.0.3.1, hq.example:7500;Valley 3;medics;ops-*,medics;ana",
        "Fleet, spring\nname\t\tgroups\tjoin\tsite\tpeers\t\rana\t\tops-*\u00A0medics\tmedics\tValley 3\t10.0.3.1 hq.example:7500\t",
        "Fleet,,,,\n\n name , groups,join,site,peers\n ana ,\"ops-*\nmedics\",medics,Valley 3,10.0.3.1  hq.example:7500,,",
        "name, groups, join, site, peers\nana, \"ops-*, medics\", medics, \"Valley 3\", 10.0.3.1 hq.example:7500"
      })
  void aRosterIsReadAsSpreadsheetsSaveIt(String text) throws IOException {
    roster(text);

    assertThat(succeed(APPLY)).endsWith("done: 1 new, 0 changed, 0 unchanged\n");
    assertIsAna("keys/ana");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "dan ek,ops|is not a node's name",
        "../dan,ops|is not a node's name",
        ",ops|1 to 64 characters",
        "dan|dan has no groups",
        "dan,öps|is not a group pattern",
        "dan,ops,boats|dan is to join boats",
        "dan,ops*,ops*|is not a group's name",
        "dan,ops,,Zürich|plain ASCII",
        "dan,ops,,,10.0.0.300|is not an address",
        "dan,ops,,,10.0.0.1,10.0.0.2|'10.0.0.2' is in a column with no heading",
        "ANA,ops|ana is in line 2 already",
        "dan,\"ops|quotation mark"
      })
  void aBadRowIsNamedByItsLineAndNothingIsWritten(String row, String reason) throws IOException {
    roster(ROSTER + "\n,,,,\neve,\"ops\nboats\"\n" + row + "\nfay,ops\n");

    assertThat(refused(APPLY)).containsPattern("roster.csv:9: .*" + reason).contains("1 bad row,");
  }

  @Test
  void aCoordinatorWhoseRowIsBadIsNotSaidToHaveNone() throws IOException {
    roster("name,groups,site,coordinators\nana,ops,Río,ana\nben,ops,port,ana\n");

    assertThat(refused(APPLY)).contains("roster.csv:2: a site").doesNotContain("have no row");
  }

  @Test
  void aFileThatIsNoRosterIsRefused() throws IOException {
    roster("ana,ops\n");
    assertThat(refused(APPLY)).contains("has no header");
    roster("ana,ops\nname,groups\nzoe,ops\n");
    assertThat(refused(APPLY)).contains(":1: only a title may stand above the header");
    roster("name,groups,Groups\nana,ops,boats\n");
    assertThat(refused(APPLY)).contains(":1: there are two columns 'groups'");
    Files.writeString(home.resolve("roster.csv"), ROSTER, UTF_16);
    assertThat(refused(APPLY)).contains("save it as UTF-8");
  }

  @Test
  void otherColumnsAreIgnoredAloud() throws IOException {
    roster("name,phone,groups,jion\nana,555,ops,ops\n");

    assertThat(run(APPLY).err()).contains("these columns are ignored: phone and jion");
    assertThat(settings("keys/ana").groups()).isEmpty();
  }

  @Test
  void aDryRunSaysWhatARunThenDoes() throws IOException {
    Map<Path, String> before = disk();
    String said = succeed(APPLY + " --dry-run");

    assertThat(disk()).isEqualTo(before);
    assertThat(succeed(APPLY)).isEqualTo(said.replace("dry run, nothing written", "done"));
  }

  @Test
  void aSecondRunTouchesOnlyWhatHasChanged() throws IOException {
    succeed(APPLY);
    Map<Path, String> before = disk("keys");
    roster(ROSTER.replace("ops-* medics", "medics ops-*"));
    assertThat(succeed(APPLY)).isEqualTo("done: 0 new, 0 changed, 3 unchanged\n");
    assertThat(disk("keys")).isEqualTo(before);

    Credential ben = identity("keys/ben").credential();
    Credential cho = identity("keys/cho").credential();
    roster(ROSTER.replace("ben,medics,", "ben,medics boats,").replace("port", "") + "dan,boats\n");
    assertThat(succeed(APPLY))
        .isEqualTo(
            """
            ben: issued again, for medics boats
            cho: new settings: site
            dan: new, for boats
            done: 1 new, 2 changed, 1 unchanged
            """);
    assertThat(before).containsAllEntriesOf(disk("keys/ana"));
    assertThat(identity("keys/ben").credential().widens(ben)).isTrue();
    assertThat(identity("keys/cho").credential()).isEqualTo(cho);
    assertThat(settings("keys/cho").site()).isEmpty();
    assertThat(home.resolve("keys/ben/peers")).hasSameBinaryContentAs(home.resolve("ca/issued"));
  }

  @Test
  void nothingIsRevokedAndWhatStaysValidIsSaid() throws IOException {
    succeed(APPLY);
    roster("name,groups\nana,medics\nben,medics\n");

    assertThat(run(APPLY).err())
        .contains("ana can still join ops-* with its earlier credential")
        .contains("stay enrolled until `harrow ca revoke`: cho");
    assertThat(succeed("show --json ~/ca")).contains("\"revoked\":[]");
    assertThat(identity("keys/ana").credential().grants()).containsExactly("medics");
  }

  @Test
  void aRevokedNameIsNeverUsedAgain() throws IOException {
    succeed(APPLY);
    succeed("revoke ~/ca ben --out ~");

    for (String command : List.of(APPLY, APPLY + "-2")) {
      assertThat(refused(command)).contains(":3: 'ben' has been revoked", "ben-2");
    }
    roster(ROSTER.replace("ben", "ben-2"));
    assertThat(succeed(APPLY)).endsWith("1 new, 0 changed, 2 unchanged\n");
  }

  @Test
  void aDirectoryThatHasLeftComesBackWithTheSameCredentialAndNoKey() throws IOException {
    succeed(APPLY);
    Files.move(home.resolve("keys/ana"), home.resolve("stick"));

    assertThat(run(APPLY).err()).contains("have no device.key").endsWith(": ana\n");
    assertThat(home.resolve("keys/ana/device.key")).doesNotExist();
    assertThat(home.resolve("keys/ana/credential"))
        .hasSameBinaryContentAs(home.resolve("stick/credential"));
    assertThat(refused(INSTALL)).contains("has the device.key of ana");
  }

  @Test
  void anotherAuthoritysDirectoriesAreLeftAlone() throws IOException {
    succeed("init ~/other");
    succeed("issue ~/other --groups ops --out ~/keys ben");

    assertThat(refused(APPLY)).containsPattern(":3: .*a key is never overwritten");
  }

  @Test
  void aRunThatFailsHalfWayIsFinishedByTheNextWithTheSameKeys() throws IOException {
    Path obstacle = Files.createDirectories(home.resolve("keys/ana/pass/in-the-way"));
    assertThat(run(APPLY).err()).contains("cannot write");
    var promised = CredentialFiles.loadLedger(home.resolve("ca"));
    assertThat(home.resolve("keys/ana/device.key")).doesNotExist();
    assertThat(refused(INSTALL)).contains("has no credential");

    Files.delete(obstacle);
    Files.delete(obstacle.getParent());
    Path leftOver = Files.writeString(home.resolve("keys/ana/.123.tmp"), "half a key");
    succeed(APPLY);

    assertThat(CredentialFiles.loadLedger(home.resolve("ca"))).hasSize(3).isEqualTo(promised);
    assertIsAna("keys/ana");
    assertThat(leftOver).doesNotExist();
  }

  @Test
  void aKeyThatAKillLeftWithoutItsNameIsNotTakenForLost() throws IOException {
    succeed(APPLY);
    Path key = home.resolve("keys/ana/device.key");
    Files.move(key, key.resolveSibling(".device.key.unfinished"));

    assertThat(refused(INSTALL)).contains("is unfinished");
    assertThat(succeed(APPLY)).startsWith("ana: files written again");
    assertIsAna("keys/ana");
  }

  @Test
  void aDeputyAppliesARosterWithinItsWarrants() throws IOException {
    succeed("appoint ~/ca north --out ~ --groups ops-*,medics ana ben cho");
    String apply = APPLY.replace("~/ca", "~/north");
    assertThat(refused(apply)).contains(":4: this deputy may grant only");

    roster(ROSTER.replace("boats", "medics"));
    succeed(apply);
    assertIsAna("keys/ana");
    assertThat(succeed(apply)).endsWith("3 unchanged\n");
  }

  @Test
  void installingKeepsTheDevicesOwnSettingsAndFiles() throws IOException {
    succeed(APPLY);
    Files.createDirectories(home.resolve("device/credentials"));
    Path revocations = Files.writeString(home.resolve("device/credentials/revocations"), "heard");
    String own = "# ours\nsigned_groups = ['ops-*']\npeer = ['10.9.9.9']\ngroups = ['ops-1']\n";
    Files.writeString(home.resolve("device/harrow.toml"), own);

    assertThat(succeed(INSTALL)).contains("until you run `harrow leave ops-1`");

    assertIsAna("device");
    assertThat(settings("device").signedGroups()).containsExactly("ops-*");
    assertThat(home.resolve("device/harrow.toml.old")).hasContent(own);
    assertThat(revocations).hasContent("heard");
    assertThat(Files.getPosixFilePermissions(revocations.resolveSibling("device.key")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void aDeviceIsBroughtUpToDateWithoutItsKeyAndNeverBack() throws IOException {
    succeed(APPLY);
    succeed(INSTALL);
    Files.move(home.resolve("keys/ana"), home.resolve("stick"));
    roster(ROSTER.replace("ops-* medics,medics", "ops-* medics boats,boats"));
    assertThat(run(APPLY).exit()).isZero();

    succeed(INSTALL);
    assertThat(identity("device/credentials").credential().grants("boats")).isTrue();
    assertThat(settings("device").groups()).containsExactly("boats");
    assertThat(refused("install ~/stick --to ~/device")).contains("has a later credential");
    assertThat(refused("install ~/keys/ben --to ~/device")).contains("never overwritten");
  }

  @Test
  void aNodeStillHasTheCredentialOfAGroupThatItHasLost() throws IOException {
    succeed(APPLY);
    succeed(INSTALL);
    roster("name,groups,join\nana,boats,\n");
    assertThat(run(APPLY + " --no-preload").exit()).isZero();
    Files.delete(home.resolve("keys/ana/peers"));
    Files.delete(home.resolve("device/credentials/peers"));

    succeed(INSTALL);

    Identity started =
        Settings.check(ConfigFile.read(home.resolve("device/harrow.toml"))).identity();
    assertThat(started.latest().grants()).containsExactly("boats");
    assertThat(started.hasLost("medics")).isTrue();
  }

  @Test
  void aNodeStartsOnSettingsThatOnlyACarriedCredentialGrants() throws IOException {
    succeed(APPLY);
    succeed(INSTALL);
    succeed("grant ~/ca --groups evac ~/keys/ana");
    String carried = Base64.getEncoder().encodeToString(identity("keys/ana").credential().encode());
    Files.writeString(
        home.resolve("device/credentials/assigned"),
        "{\"format\":1,\"device\":\"ana\",\"credential\":\"%s\",\"groups\":{}}".formatted(carried));
    Path file = home.resolve("device/harrow.toml");
    Files.writeString(file, Files.readString(file).replace("'medics'", "'evac'"));

    Settings settings = Settings.check(ConfigFile.read(file));

    assertThat(settings.groups()).containsExactly("evac");
    assertThat(settings.identity().pass()).isPresent();
  }

  @Test
  void settingsWithWhichTheNodeWouldNotStartAreRefused() throws IOException {
    succeed(APPLY);
    succeed(INSTALL);
    roster("name,groups\nana,boats\n");
    assertThat(refused(APPLY)).containsPattern(":2: .*join medics, which it is not granted");

    Files.delete(home.resolve("keys/ana/harrow.toml"));
    assertThat(run(APPLY).exit()).isZero();
    assertThat(refused(INSTALL)).contains("join medics, which it is not granted");
  }

  private void assertIsAna(String directory) throws IOException {
    Options settings = settings(directory);
    Credential credential = CredentialFiles.loadIdentity(settings.credentials()).credential();
    assertThat(credential.name()).isEqualTo("ana");
    assertThat(credential.grants()).containsExactly("ops-*", "medics");
    assertThat(settings.groups()).containsExactly("medics");
    assertThat(settings.site()).isEqualTo("Valley 3");
    assertThat(settings.peers()).containsExactly("10.0.3.1", "hq.example:7500");
  }

  private List<String> preloaded(String name) throws IOException {
    Path file = home.resolve("keys/" + name + "/peers");
    return BundleFiles.load(file, identity("keys/" + name).authority()).credentials().stream()
        .map(Credential::name)
        .toList();
  }

  private Map<Path, String> disk() throws IOException {
    return disk("");
  }

  /** Tells a file that was written again from the one that was there. A lock is no change. */
  private Map<Path, String> disk(String under) throws IOException {
    Map<Path, String> found = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(home.resolve(under))) {
      for (Path path : paths.filter(each -> !each.endsWith(".lock")).toList()) {
        found.put(
            path,
            Files.isDirectory(path)
                ? ""
                : Files.getAttribute(path, "unix:ino") + " " + Files.getLastModifiedTime(path));
      }
    }
    return found;
  }

  private void roster(String text) throws IOException {
    Files.writeString(home.resolve("roster.csv"), text);
  }

  private Options settings(String directory) throws IOException {
    return ConfigFile.read(home.resolve(directory).resolve("harrow.toml"));
  }

  private Identity identity(String directory) throws IOException {
    return CredentialFiles.loadIdentity(home.resolve(directory));
  }

  private String refused(String line) throws IOException {
    Map<Path, String> before = disk();
    Run run = run(line);
    assertThat(run.exit()).as(run.out()).isEqualTo(1);
    assertThat(disk()).isEqualTo(before);
    return run.err();
  }

  private String succeed(String line) {
    Run run = run(line);
    assertThat(run.err()).isEmpty();
    assertThat(run.exit()).isZero();
    return run.out();
  }

  private Run run(String line) {
    String[] args =
        Arrays.stream(("ca " + line).split(" "))
            .map(word -> word.replace("~", home.toString()))
            .toArray(String[]::new);
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int exit =
        Main.commandLine(args)
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(args);
    return new Run(exit, out.toString(), err.toString());
  }
}
