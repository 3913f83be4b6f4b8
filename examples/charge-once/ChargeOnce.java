import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.verdictproject.client.VerdictClient;
import io.github.verdictproject.client.VerdictException;
import java.util.UUID;

/**
 * Charges for an order once, however often it is asked to, and gives every retry the same receipt.
 *
 * <pre>java -cp sdk/java/target/verdict-client-0.5.0.jar examples/charge-once/ChargeOnce.java 1042 9.99</pre>
 */
public class ChargeOnce {
  public static void main(String[] args) {
    if (args.length != 2) {
      System.err.println("usage: ChargeOnce ORDER AMOUNT");
      System.exit(2);
    }
    String order = args[0];
    String amount = args[1];
    try (var verdict = VerdictClient.fromEnvironment()) {
      var outcome = verdict.once("order/" + order, amount.getBytes(UTF_8), fence -> charge());
      System.out.println((outcome.ran() ? "charged " : "already charged ") + amount + ", receipt " + new String(outcome.value(), UTF_8));
    } catch (VerdictException.Mismatch e) {
      System.out.println("refused: order " + order + " is for another amount");
    } catch (VerdictException.Failed e) {
      System.out.println("declined for good: " + e.reason());
    } catch (VerdictException.Released e) {
      System.out.println("not charged, try again: " + e.reason());
    } catch (VerdictException.Abandoned | VerdictException.NotRecorded e) {
      System.out.println("perhaps charged: " + e.getMessage());
    } catch (VerdictException.InProgress e) {
      // Its owner may be dead. Only takeOver with e.fence() runs it again, and that run should first ask the bank.
      System.out.println("still being charged by " + e.owner());
    }
  }

  /**
   * Stands for the call to the bank. A real one throws FinalFailure if the bank declines, and NothingHappened if it
   * never sent the request. Any other exception, such as that of a lost reply, records nothing.
   */
  private static byte[] charge() {
    return UUID.randomUUID().toString().getBytes(UTF_8);
  }
}
