package quarry.meta.acceptance;

import java.io.IOException;

/** Jobs see no difference when listeners forward what they cannot answer. */
class ProxyInOnePassTest extends ProxyTest {
  @Override
  void prepare(ProxySite fresh) throws IOException {
    fresh.forwardTo(fresh.storePort());
  }
}
