<?php
// Usage: php -d openssl.cafile=FILE wordpress.php ADDRESS USER PASSWORD DATABASE
// Installs WordPress. Then it publishes a post for each line of its input, and prints the server's name.
// It waits for that line between the two statements with which WordPress reads a page of posts and their total.

[, $address, $user, $password, $database] = $argv;
foreach ([
  'ABSPATH' => '/usr/share/wordpress/', 'WP_INSTALLING' => true, 'WP_SITEURL' => 'http://blog.invalid', 'DISABLE_WP_CRON' => true,
  'WP_CONTENT_DIR' => __DIR__ . '/none', 'DB_HOST' => $address, 'DB_USER' => $user, 'DB_PASSWORD' => $password, 'DB_NAME' => $database,
  'DB_CHARSET' => 'utf8mb4', 'DB_COLLATE' => '', 'MYSQL_CLIENT_FLAGS' => MYSQLI_CLIENT_SSL | MYSQLI_CLIENT_SSL_VERIFY_SERVER_CERT,
] as $name => $value) {
  define($name, $value);
}
$table_prefix = 'wp_';
require ABSPATH . 'wp-settings.php';
require ABSPATH . 'wp-admin/includes/upgrade.php';
add_filter('pre_http_request', fn() => new WP_Error('offline'));
add_filter('pre_wp_mail', '__return_true');
wp_install('Blog', 'admin', 'admin@blog.invalid', false, '', $password);

add_filter('found_posts_query', fn($query) => fgets(STDIN) === false ? exit : $query);
$connectionID = $wpdb->dbh->thread_id;
for ($postCount = 1; ; $postCount++) {
  $page = new WP_Query(['posts_per_page' => 1]);
  wp_insert_post(['post_title' => "Post $postCount 🚚", 'post_status' => 'publish']);
  // WordPress records a failed statement and goes on, and reconnects by itself.
  if ($page->found_posts !== $postCount || $wpdb->dbh->thread_id !== $connectionID) {
    fwrite(STDERR, "WordPress has counted $page->found_posts posts on connection {$wpdb->dbh->thread_id}, expected $postCount on $connectionID\n");
    exit(1);
  }
  $wpdb->query("INSERT INTO shop.visits (client) VALUES ('wordpress')");
  echo $wpdb->get_var('SELECT @@report_host'), "\n";
}
