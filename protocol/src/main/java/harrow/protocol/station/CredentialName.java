package harrow.protocol.station;

import harrow.crypto.Credential;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/** Names one credential, by its device, its generation and its {@link Credential#shortId}. */
public record CredentialName(String device, int generation, int id) {
  public CredentialName(String device, int generation, long shortId) {
    this(device, generation, (int) shortId);
  }

  public static CredentialName of(Credential credential) {
    return new CredentialName(credential.name(), credential.generation(), credential.shortId());
  }

  public boolean names(Credential credential) {
    return equals(of(credential));
  }

  public void write(Writer out) {
    out.text(device)
        .number(generation)
        .fixed(Integer.toUnsignedLong(id), Credential.SHORT_ID_BYTES);
  }

  public static CredentialName read(Reader in) {
    return new CredentialName(
        Contact.readName(in), in.upTo(Integer.MAX_VALUE), in.fixed(Credential.SHORT_ID_BYTES));
  }
}
