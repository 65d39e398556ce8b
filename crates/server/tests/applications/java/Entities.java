import jakarta.persistence.*;
import java.math.BigDecimal;
import java.time.*;
import java.util.*;
import java.util.stream.IntStream;
import org.hibernate.SessionFactory;
import org.hibernate.annotations.JdbcTypeCode;
import org.hibernate.cfg.Configuration;
import org.hibernate.type.SqlTypes;

/** Hibernate: creates, updates and validates its schema, and stores, queries and locks entities. */
public class Entities {
    enum Mood { CALM, WILD }

    @Entity(name = "Author")
    @Inheritance(strategy = InheritanceType.JOINED)
    public static class Author {
        @Id @GeneratedValue Long id;
        @Version int version;
        @Column(unique = true) String name;
        @Enumerated(EnumType.STRING) Mood mood = Mood.CALM;
        @ElementCollection Set<String> aliases = new HashSet<>();
        @OneToMany(mappedBy = "author", cascade = CascadeType.ALL) List<Book> books = new ArrayList<>();
    }

    @Entity(name = "Poet")
    public static class Poet extends Author {
        @JdbcTypeCode(SqlTypes.NAMED_ENUM) Mood verse = Mood.WILD;
    }

    @Entity(name = "Book")
    public static class Book {
        @Id @GeneratedValue(strategy = GenerationType.IDENTITY) Long id;
        @ManyToOne Author author;
        BigDecimal price;
        UUID code = UUID.randomUUID();
        Instant added = Instant.now();
        LocalTime opens = LocalTime.NOON;
        Duration loan = Duration.ofDays(14);
        String[] tags = {"new"};
    }

    @Entity(name = "Till")
    public static class Till {
        @Id int id = 1;
        int sold;
    }

    static SessionFactory open(String schemaAction) {
        return new Configuration()
            .addAnnotatedClasses(Author.class, Poet.class, Book.class, Till.class)
            .setProperty("hibernate.connection.url", System.getenv("JDBC_URL"))
            .setProperty("hibernate.hbm2ddl.auto", schemaAction)
            .setProperty("hibernate.hbm2ddl.halt_on_error", true)
            .buildSessionFactory();
    }

    public static void main(String[] arguments) {
        open("create").close();
        open("validate").close();
        try (var sessions = open("update")) {
            var ann = new Poet();
            ann.name = "Ann";
            ann.aliases.add("A.");
            for (int price : new int[] {1, 7}) {
                var book = new Book();
                book.author = ann;
                book.price = BigDecimal.valueOf(price);
                ann.books.add(book);
            }
            sessions.inTransaction(session -> List.of(ann, new Till()).forEach(session::persist));
            IntStream.range(0, 4).parallel().forEach(worker -> {
                for (int n = 0; n < 15; n++) {
                    sessions.inTransaction(it -> it.find(Till.class, 1, LockModeType.PESSIMISTIC_WRITE).sold++);
                }
            });
            sessions.inTransaction(session -> {
                var query = "from Author a join fetch a.books b where 'A.' member of a.aliases"
                    + " and array_contains(b.tags, 'new') and b.added + 1 day > instant";
                var found = session.createQuery(query, Author.class).getSingleResult();
                assert session.find(Till.class, 1).sold == 60;
                assert found.books.size() == 2 && ((Poet) found).verse == Mood.WILD;
                // A change to two tables of a hierarchy is one statement, with writes in WITH.
                var update = "update Poet set name = upper(name), verse = CALM where name like 'A%'";
                assert session.createMutationQuery(update).executeUpdate() == 1;
                var sum = "select sum(price) from Book where author.name = 'ANN'";
                assert session.createQuery(sum, BigDecimal.class).setMaxResults(1).getSingleResult().intValue() == 8;
            });
            sessions.getSchemaManager().truncate();
            sessions.getSchemaManager().drop(true);
        }
    }
}
