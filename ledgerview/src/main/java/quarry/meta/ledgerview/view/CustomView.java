package quarry.meta.ledgerview.view;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLConnection;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A user's view, with a hash of its code added to its definition. An edit thus rebuilds the view,
 * whether or not its author remembered {@link View#definition}.
 */
public record CustomView(View view, String codeHash) implements View {
  private static final int HASH_BYTES = 8;

  /**
   * Makes a view of a public class with a public constructor.
   *
   * @throws IllegalArgumentException if that fails
   */
  public static CustomView load(String className, List<Path> classPath) {
    try {
      URL[] urls = new URL[classPath.size()];
      for (int i = 0; i < urls.length; i++) {
        urls[i] = classPath.get(i).toUri().toURL();
      }
      // It stays open, since the view may load more classes for as long as it runs.
      Loader loader = new Loader(urls);
      loader.readReachable(className);
      View view = loader.loadClass(className).asSubclass(View.class).getConstructor().newInstance();
      return new CustomView(view, loader.hash());
    } catch (ReflectiveOperationException
        | ClassCastException
        | LinkageError
        | IOException
        | NoSuchAlgorithmException e) {
      throw new IllegalArgumentException("cannot make a view of " + className + ": " + e, e);
    }
  }

  @Override
  public Table table() {
    return view.table();
  }

  @Override
  public String definition() {
    return (view.definition() + " code=" + codeHash).strip();
  }

  @Override
  public boolean needsOnlyUsage() {
    return view.needsOnlyUsage();
  }

  @Override
  public void map(StoredObject object, Rows rows) {
    view.map(object, rows);
  }

  /** Defines classes from the bytes that were hashed, even if their files change meanwhile. */
  private static final class Loader extends URLClassLoader {
    private final SortedMap<String, byte[]> code = new TreeMap<>();

    Loader(URL[] urls) {
      super(urls, View.class.getClassLoader());
    }

    /** Reads a class, and each on this loader's own path that it refers to, however indirectly. */
    void readReachable(String first) throws IOException {
      Deque<String> names = new ArrayDeque<>(List.of(first));
      while (!names.isEmpty()) {
        String name = names.remove();
        String file = name.replace('.', '/') + ".class";
        URL url = code.isEmpty() ? getResource(file) : findResource(file);
        if (url == null || code.containsKey(name)) {
          continue;
        }
        byte[] bytes = read(url);
        code.put(name, bytes);
        for (PoolEntry entry : ClassFile.of().parse(bytes).constantPool()) {
          if (entry instanceof ClassEntry other) {
            names.add(other.asInternalName().replace('/', '.'));
          }
        }
      }
    }

    private static byte[] read(URL url) throws IOException {
      URLConnection connection = url.openConnection();
      connection.setUseCaches(false);
      try (InputStream in = connection.getInputStream()) {
        return in.readAllBytes();
      }
    }

    String hash() throws NoSuchAlgorithmException {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      code.values().forEach(digest::update);
      return HexFormat.of().formatHex(digest.digest(), 0, HASH_BYTES);
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
      byte[] bytes = code.get(name);
      return bytes == null ? super.findClass(name) : defineClass(name, bytes, 0, bytes.length);
    }
  }
}
