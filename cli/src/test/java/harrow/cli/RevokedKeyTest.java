package harrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Credential;
import harrow.crypto.CredentialFiles;
import harrow.crypto.DeviceKey;
import harrow.crypto.Revocation;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No verb lets a revoked key back in. The archive has what 07192c7e wrote when it issued ana and
 * ben in {@code keys}, revoked ben, whose laptop is {@code stolen}, and appointed the deputy north,
 * which issued his next in {@code field}. It also has the same after a {@code ca apply} by
 * ae18ae94.
 */
class RevokedKeyTest {
  private record Run(int exit, String out, String err) {}

  private static final String APPLY = "apply ~/ca ~/roster.csv --out ~/keys";
  private static final String ISSUE = "issue ~/ca --groups ops --out ~/keys ben";
  private static final String GRANT = "grant ~/ca --groups boats ~/keys/ben";
  private static final String SIGN = "sign ~/ca --groups ops --out ~/keys ~/stolen/request";
  private static final String END = "revoke ~/ca --deputy north --out ~/ended";

  @TempDir Path home;

  @ParameterizedTest
  @ValueSource(strings = {APPLY, ISSUE, GRANT, SIGN, END + " --keep ~/keys/ben"})
  void aKeyThatAnEarlierVersionRevokedIsRefused(String line) throws IOException {
    unpack("07192c7e");
    succeed("request --same-key --out ~/stolen ben");

    Run run = run(line);

    assertThat(run.exit()).isOne();
    assertThat(run.err()).contains("has been revoked");
    assertThat(credential("keys/ben")).isEqualTo(credential("stolen"));
  }

  @Test
  void theLedgerAndALaterDeputyKeepThatKnowledge() throws IOException {
    unpack("07192c7e");
    succeed("appoint ~/ca south --groups ops --out ~ ben");
    shell("rm ca/losses ca/issued");

    assertThat(run(ISSUE).err()).contains("has been revoked");
    assertThat(run(ISSUE.replace("~/ca", "~/south")).err()).contains("has been revoked");
  }

  @ParameterizedTest
  @ValueSource(strings = {APPLY, ISSUE, GRANT, SIGN})
  void withNoRecordOfTheRevocationWhatIsSignedIsStillVoid(String line) throws IOException {
    unpack("07192c7e");
    shell("rm ca/losses");
    succeed("request --same-key --out ~/stolen ben");

    assertThat(run(line).exit()).isZero();
    assertThat(run(ISSUE).exit()).isZero();

    assertThat(revocation("ben.revocation").covers(credential("keys/ben"))).isTrue();
    assertThat(run(END).err()).contains("say what becomes of ben");
    assertThat(run(END + " --keep ben").err()).contains("from the device itself");
    assertReplacementCanBeKept();
  }

  @Test
  void theReplacementIsIssuedAgainAndKept() throws IOException {
    unpack("07192c7e");
    shell("rm -r keys/ben; cp -r field/ben keys");

    assertThat(run(APPLY).exit()).isZero();

    assertThat(revocation("ben.revocation").covers(credential("keys/ben"))).isFalse();
    assertReplacementCanBeKept();
  }

  @ParameterizedTest
  @ValueSource(strings = {"show ~/ca", APPLY, ISSUE, "issue ~/ca --groups ops --out ~/keys cho"})
  void anAuthorityThatHasSignedItAgainSaysHowToShutItOut(String line) throws IOException {
    unpack("ae18ae94");
    Credential leaked = credential("keys/ben");

    assertThat(run(line).err()).contains("NOT shut out", "harrow ca revoke CA_DIR ben");

    assertThat(credential("keys/ben")).isEqualTo(leaked);
    succeed("revoke ~/ca ben --out ~");
    assertThat(revocation("ben.revocation").covers(leaked)).isTrue();
    succeed("show ~/ca");
  }

  @Test
  void norIsItKeptAtTheDeputysEnd() throws IOException {
    unpack("ae18ae94");

    assertThat(run(END + " --keep ~/keys/ben").err()).contains("NOT shut out");
    assertThat(run(END + " --keep ben").exit()).isOne();
    assertThat(home.resolve("ended")).doesNotExist();
  }

  @Test
  void oneThatCannotTellAsksForTheKeysToBeCompared() throws IOException {
    unpack("ae18ae94");
    shell("rm ca/issued");

    assertThat(run("show ~/ca").err())
        .contains(credential("stolen").keys().fingerprint(), "may be the revoked one");
  }

  @Test
  void aRevokedKeyIsNotSignedUnderAnotherName() throws IOException {
    unpack("07192c7e");
    succeed("revoke ~/ca ana --out ~");
    shell("mkdir again; cp -r keys/ana again/ana-2");
    succeed("request --same-key --out ~/again ana-2");

    assertThat(run("sign ~/ca --groups ops --out ~/signed ~/again/ana-2/request").err())
        .contains("revoked under the name 'ana'");
  }

  @Test
  void norByADeputyThatIsAppointedAfterwards() throws IOException {
    succeed("init ~/ca");
    succeed(ISSUE);
    succeed("revoke ~/ca ben --out ~");
    succeed("appoint ~/ca south --groups ops --out ~ ben-2");
    shell("mkdir again; cp -r keys/ben again/ben-2");
    succeed("request --same-key --out ~/again ben-2");

    assertThat(run("sign ~/south --groups ops --out ~/signed ~/again/ben-2/request").err())
        .contains("revoked under the name 'ben'");
    assertThat(run("revoke ~/south ben --out ~/signed").exit()).isOne();
    succeed("issue ~/south --groups ops --out ~/field ben-2");
    succeed("show ~/south");
  }

  @ParameterizedTest
  @CsvSource({"ca, south", "south, ca"})
  void norByASignerThatCannotKnowOfTheRevocation(String revoker, String signer) throws IOException {
    succeed("init ~/ca");
    succeed("appoint ~/ca south --groups ops --out ~ ben ben-south");
    succeed(ISSUE.replace("~/ca", "~/south"));
    succeed("revoke ~/" + revoker + " ben --out ~");
    String name = "ben-" + signer;
    shell("mkdir again; cp -r keys/ben again/" + name);
    succeed("request --same-key --out ~/again " + name);

    Run run =
        run("sign ~/%s --groups ops --out ~/signed ~/again/%s/request".formatted(signer, name));

    assertThat(run.err()).contains("a key keeps its name");
    assertThat(home.resolve("signed")).doesNotExist();
  }

  /** The request has no mark of a used key, as if an earlier version had made it. */
  @ParameterizedTest
  @ValueSource(strings = {"ca", "south"})
  void aKeyThatWasRevokedByItsCredentialIsKnown(String signer) throws IOException {
    succeed("init ~/ca");
    succeed("appoint ~/ca north --groups ops --out ~ ben");
    succeed(ISSUE.replace("~/ca", "~/north"));
    succeed("revoke ~/ca --credential ~/keys/ben/credential --out ~");
    succeed("appoint ~/ca south --groups ops --out ~ ben-south");
    DeviceKey stolen = CredentialFiles.loadDeviceKey(home.resolve("keys/ben/device.key"));
    CredentialFiles.saveRequest(home.resolve("request"), stolen.request("ben-" + signer));

    assertThat(run("sign ~/" + signer + " --groups ops --out ~/signed ~/request").err())
        .contains("revoked under the name 'ben'");
  }

  @Test
  void aRestoredAuthoritySignsTheSameKeyUnderItsOwnName() throws IOException {
    succeed("init ~/ca");
    shell("cp -a ca backup");
    succeed(ISSUE);
    succeed("request --same-key --out ~/keys ben");

    assertThat(run("sign ~/backup --groups ops --out ~/signed ~/keys/ben/request").exit()).isZero();
  }

  @Test
  void aRestoredAuthorityDoesNotSuspectWhatItSignedBeyondADeputy() throws IOException {
    succeed("init ~/ca");
    succeed("appoint ~/ca north --groups ops --out ~ ben");
    succeed(ISSUE.replace("~/ca", "~/north"));
    shell("cp -a ca backup");
    assertThat(run(ISSUE).exit()).isZero();
    shell("rm -r ca; mv backup ca");

    assertThat(run(ISSUE).exit()).isZero();

    succeed("show ~/ca");
    assertThat(run(END).exit()).isZero();
    assertThat(revocation("ended/ben.revocation").covers(credential("keys/ben"))).isFalse();
  }

  private void assertReplacementCanBeKept() throws IOException {
    succeed(END + " --keep ~/field/ben");
    Credential kept = credential("ended/ben");
    assertThat(kept.hasKeysOf(credential("field/ben"))).isTrue();
    assertThat(revocation("ended/ben.revocation").covers(kept)).isFalse();
    succeed("show ~/ca");
  }

  private void unpack(String writer) throws IOException {
    Path archive = Path.of("src/test/resources/earlier/revoked-then-deputy.tar.gz");
    shell("tar -xzf '%s' --strip-components 1 %s".formatted(archive.toAbsolutePath(), writer));
    Files.writeString(home.resolve("roster.csv"), "name,groups\nana,*\nben,*\n");
  }

  private void shell(String line) throws IOException {
    Process process = new ProcessBuilder("sh", "-c", line).directory(home.toFile()).start();
    assertThat(process.onExit().join().exitValue()).isZero();
  }

  private Credential credential(String directory) throws IOException {
    return CredentialFiles.loadUnchecked(home.resolve(directory, "credential"));
  }

  private Revocation revocation(String file) throws IOException {
    return CredentialFiles.loadAuthority(home.resolve("ca"))
        .checkRevocation(CredentialFiles.loadRevocation(home.resolve(file)))
        .orElseThrow();
  }

  private void succeed(String line) {
    Run run = run(line);
    assertThat(run.err()).isEmpty();
    assertThat(run.exit()).isZero();
  }

  private Run run(String line) {
    String[] args = ("ca " + line.replace("~", home.toString())).split(" ");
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
